//! Reads a BERT model from `config.json` and `model.safetensors`.

use safetensors::{Dtype, SafeTensors};
use serde::Deserialize;

use super::{Bert, Layer, math::LayerNorm, matrix::Packed};
use crate::{
    Problem,
    files::{self, Files},
};

#[derive(Deserialize)]
pub struct Config {
    #[serde(default)]
    architectures: Vec<String>,
    hidden_act: String,
    position_embedding_type: Option<String>,
    pub vocab_size: usize,
    type_vocab_size: usize,
    pub max_position_embeddings: usize,
    hidden_size: usize,
    intermediate_size: usize,
    num_hidden_layers: usize,
    num_attention_heads: usize,
    layer_norm_eps: f32,
}

impl Config {
    /// Refuses a model that is no BERT, or a kind of BERT that is not implemented.
    pub fn read(files: &Files) -> Result<Self, Problem> {
        #[derive(Deserialize)]
        struct Family {
            model_type: String,
        }
        let Family { model_type } = files.json(files::CONFIG)?;
        if model_type != "bert" {
            return Err(Problem::Unsupported(format!("only BERT models are, and it is {model_type:?}")));
        }
        let config: Self = files.json(files::CONFIG)?;
        if config.hidden_act != "gelu"
            || config.position_embedding_type.as_ref().is_some_and(|kind| kind != "absolute")
            || !config.hidden_size.is_multiple_of(config.num_attention_heads)
        {
            return Err(Problem::Unsupported("only GELU, absolute positions and equal heads are".into()));
        }
        Ok(config)
    }

    pub fn is_colbert(&self) -> bool {
        self.architectures.iter().any(|name| name.ends_with("ColBERT"))
    }
}

struct Weights<'a>(SafeTensors<'a>);

impl Weights<'_> {
    fn values(&self, name: &str, shape: &[usize]) -> Result<Vec<f32>, Problem> {
        let tensor = self.0.tensor(name).or_else(|_| self.0.tensor(&format!("bert.{name}")))?;
        if (tensor.dtype(), tensor.shape()) != (Dtype::F32, shape) || shape.contains(&0) {
            let found = (tensor.dtype(), tensor.shape());
            return Err(Problem::Unsupported(format!("{name} is {found:?}, where F32 {shape:?} is needed")));
        }
        Ok(tensor.data().as_chunks().0.iter().map(|bytes| f32::from_le_bytes(*bytes)).collect())
    }

    /// Several layers that take the same input, side by side.
    fn linear(&self, names: &[String], inputs: usize, outputs: usize) -> Result<Packed, Problem> {
        let (mut weight, mut bias) = (Vec::new(), Vec::new());
        for name in names {
            weight.extend(self.values(&format!("{name}.weight"), &[outputs, inputs])?);
            bias.extend(self.values(&format!("{name}.bias"), &[outputs])?);
        }
        Ok(pack(inputs, &weight, &bias))
    }

    fn norm(&self, name: &str, config: &Config) -> Result<LayerNorm, Problem> {
        let values = |part| self.values(&format!("{name}.LayerNorm.{part}"), &[config.hidden_size]);
        Ok(LayerNorm { weight: values("weight")?, bias: values("bias")?, epsilon: config.layer_norm_eps })
    }

    fn layer(&self, number: usize, config: &Config) -> Result<Layer, Problem> {
        let (width, inner) = (config.hidden_size, config.intermediate_size);
        let name = |part: &str| format!("encoder.layer.{number}.{part}");
        let attention = ["query", "key", "value"].map(|part| name(&format!("attention.self.{part}")));
        Ok(Layer {
            query_key_value: self.linear(&attention, width, width)?,
            attention_output: self.linear(&[name("attention.output.dense")], width, width)?,
            attention_norm: self.norm(&name("attention.output"), config)?,
            widen: self.linear(&[name("intermediate.dense")], width, inner)?,
            narrow: self.linear(&[name("output.dense")], inner, width)?,
            output_norm: self.norm(&name("output"), config)?,
        })
    }

    /// ColBERT's last step. Its width is not in the configuration.
    fn projection(&self, width: usize) -> Result<Packed, Problem> {
        let outputs = self.0.tensor("linear.weight")?.shape().first().copied().unwrap_or(0);
        Ok(pack(width, &self.values("linear.weight", &[outputs, width])?, &[]))
    }
}

fn pack(inputs: usize, weight: &[f32], bias: &[f32]) -> Packed {
    let mut packed = Packed::default();
    packed.fill(inputs, weight.len() / inputs, bias, |input, output| weight[output * inputs + input]);
    packed
}

impl Bert {
    pub fn load(config: &Config, safetensors: &[u8]) -> Result<Self, Problem> {
        let width = config.hidden_size;
        let weights = Weights(SafeTensors::deserialize(safetensors)?);
        let table =
            |name, rows| weights.values(&format!("embeddings.{name}_embeddings.weight"), &[rows, width]);
        // All text is of the first token type, so its embedding is added here, once.
        let mut positions = table("position", config.max_position_embeddings)?;
        let token_types = table("token_type", config.type_vocab_size)?;
        positions
            .iter_mut()
            .zip(token_types[..width].iter().cycle())
            .for_each(|(value, added)| *value += added);
        Ok(Self {
            width,
            heads: config.num_attention_heads,
            pieces: table("word", config.vocab_size)?,
            positions,
            embedding_norm: weights.norm("embeddings", config)?,
            layers: (0..config.num_hidden_layers)
                .map(|n| weights.layer(n, config))
                .collect::<Result<_, _>>()?,
            projection: config.is_colbert().then(|| weights.projection(width)).transpose()?,
        })
    }
}
