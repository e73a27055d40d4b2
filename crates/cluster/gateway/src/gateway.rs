//! The service that the routes call.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde_json::value::{RawValue, to_raw_value};
use tidemark_api::{
    ApiError, DocumentQuery, DocumentResponse, Hold, HoldList, HoldRequest, ListRequest, ListResponse,
    MissingQuery, MissingResponse, OpenedReceipt, ReadRequest, ReadResponse, ReceiptRequest, SearchRequest,
    SearchResponse, Status, Usage, WaiverRequest, WaiverResponse, WriteRequest, WriteResponse,
};
use tidemark_core::Index;
use tidemark_env::Env;
use tidemark_map::MapClient;
use tidemark_rpc::Rpc;
use tidemark_wire::map::NodeAction;

use crate::{
    audit::Audit,
    cluster::Cluster,
    error::unavailable,
    keys::Key,
    metrics::Metrics,
    receipts::{self, Issuer},
    search::encode::{self, QueryEncoder},
    write::Batch,
};

/// Answers the API. Clones are cheap and share everything. Dropping a call's future stops its work.
#[derive(Clone)]
pub struct Gateway(Arc<Parts>);

struct Parts {
    env: Env,
    map: MapClient,
    metrics: Arc<Metrics>,
    cluster: OnceLock<Arc<Cluster>>,
    encoder: OnceLock<Arc<dyn QueryEncoder>>,
}

impl Gateway {
    /// Starts following the cluster, until `env` stops. Calls are refused until the cluster exists.
    pub fn start(env: Env, rpc: Rpc, map: MapClient) -> Self {
        let gateway = Self(Arc::new(Parts {
            env,
            map: map.clone(),
            metrics: Arc::default(),
            cluster: OnceLock::new(),
            encoder: OnceLock::new(),
        }));
        let parts = gateway.0.clone();
        gateway.0.env.spawn(async move {
            match Cluster::join(parts.env.clone(), rpc, map, parts.metrics.clone()).await {
                Ok(cluster) => drop(parts.cluster.set(cluster)),
                Err(error) => tracing::error!(%error, "the gateway cannot join the cluster"),
            }
        });
        gateway
    }

    /// Supplies the cluster's models. If it records any, the gateway is not ready until then.
    pub fn set_encoder(&self, encoder: Arc<dyn QueryEncoder>) {
        self.0.encoder.get_or_init(|| encoder);
    }

    pub(crate) fn cluster(&self) -> Result<&Arc<Cluster>, ApiError> {
        self.0.cluster.get().ok_or_else(|| {
            unavailable(format!("this gateway has not joined a cluster yet; {}", self.0.map.remedy()))
        })
    }

    pub(crate) fn env(&self) -> &Env {
        &self.0.env
    }

    pub(crate) fn counters(&self) -> &Metrics {
        &self.0.metrics
    }

    /// Refuses if a search would be shed now, which saves parsing it.
    pub(crate) fn check_search_room(&self) -> Result<(), ApiError> {
        self.0.cluster.get().map_or(Ok(()), |cluster| cluster.check_search_room())
    }

    pub async fn search(&self, request: SearchRequest) -> Result<SearchResponse, ApiError> {
        let sent = request.receipt.then(|| to_raw_value(&request).expect("a request is plain data"));
        self.search_as_sent(request, sent).await
    }

    /// With `sent`, which is the JSON of `request`, the answer has a receipt that quotes it.
    pub(crate) async fn search_as_sent(
        &self,
        mut request: SearchRequest,
        sent: Option<Box<RawValue>>,
    ) -> Result<SearchResponse, ApiError> {
        let cluster = self.cluster()?;
        let (models, encoder) = (cluster.settings.models.as_ref(), self.0.encoder.get());
        let issuer = match sent {
            Some(sent) => Some(Issuer::new(cluster, &mut request, sent).await?),
            None => None,
        };
        let request = encode::complete(request, &self.0.env, models, encoder).await?;
        let answer = cluster.numbered(request, |request| cluster.search(request)).await?;
        match issuer {
            Some(issuer) => issuer.issue(&self.0.env, answer).await,
            None => Ok(answer),
        }
    }

    pub async fn open_receipt(&self, request: ReceiptRequest) -> Result<OpenedReceipt, ApiError> {
        receipts::open(self.cluster()?, request).await
    }

    pub async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Parsed(request)).await
    }

    /// As [`Gateway::write`], with the parsing too kept off the threads that serve searches.
    pub async fn write_json(&self, index: Index, body: Bytes) -> Result<WriteResponse, ApiError> {
        self.write_batch(index, Batch::Json(body)).await
    }

    async fn write_batch(&self, index: Index, batch: Batch) -> Result<WriteResponse, ApiError> {
        let cluster = self.cluster()?;
        let saved = cluster.write(index, batch).await;
        cluster.numbering().outward(saved)
    }

    pub async fn remove_writer(&self, index: Index, name: &str) -> Result<WriteResponse, ApiError> {
        let audit = Audit::begin("remove writer", format!("{index}: {name:?}"));
        let cluster = self.cluster()?;
        let remove =
            async { cluster.known_numbering().await?.outward(cluster.remove_writer(index, name).await) };
        audit.around(remove, |saved| format!("commit {}", saved.commit)).await
    }

    pub async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse, ApiError> {
        let cluster = self.cluster()?;
        cluster.numbered((index, request), |(index, request)| cluster.read(index, request)).await
    }

    pub async fn document(&self, id: &str, query: DocumentQuery) -> Result<DocumentResponse, ApiError> {
        let cluster = self.cluster()?;
        cluster.numbered(query, |query| cluster.document(id, query)).await
    }

    pub async fn missing(&self, index: Index, query: MissingQuery) -> Result<MissingResponse, ApiError> {
        self.cluster()?.missing(index, query).await
    }

    pub async fn waive(&self, index: Index, request: WaiverRequest) -> Result<WaiverResponse, ApiError> {
        let audit = Audit::begin(
            "waive missing documents",
            format!("{index}: {:.1000}", format!("{:?}", request.reason)),
        );
        audit
            .around(self.cluster()?.waive(index, request), |saved| {
                format!("through {}", saved.waived_through)
            })
            .await
    }

    pub async fn lift_waiver(&self, index: Index) -> Result<(), ApiError> {
        let audit = Audit::begin("lift waiver", index.to_string());
        audit.around(self.cluster()?.set_waiver(index, None), |()| "done".into()).await
    }

    pub async fn list(&self, request: ListRequest) -> Result<ListResponse, ApiError> {
        self.cluster()?.list(request).await
    }

    pub async fn place_hold(&self, key: &Key, request: HoldRequest) -> Result<Hold, ApiError> {
        let audit = Audit::begin("place hold", format!("for {} s", request.ttl_seconds));
        let cluster = self.cluster()?;
        cluster.known_numbering().await?;
        audit
            .around(cluster.numbered(request, |request| cluster.place_hold(key, request)), |hold| {
                format!("hold {} at {}", hold.id, hold.at)
            })
            .await
    }

    pub async fn holds(&self, key: &Key) -> Result<HoldList, ApiError> {
        let cluster = self.cluster()?;
        cluster.known_numbering().await?.outward(cluster.holds(key).await)
    }

    pub async fn release_hold(&self, key: &Key, id: &str) -> Result<(), ApiError> {
        Audit::begin("end hold", format!("{id:?}"))
            .around(self.cluster()?.release_hold(key, id), |()| "done".into())
            .await
    }

    pub async fn status(&self) -> Result<Status, ApiError> {
        let cluster = self.cluster()?;
        let status = cluster.status().await;
        Ok(cluster.numbering().outward(status))
    }

    pub async fn usage(&self) -> Result<Usage, ApiError> {
        Ok(self.cluster()?.usage().await)
    }

    /// Drains a node, takes that back, or forgets a node that is down.
    pub async fn administer(&self, address: &str, action: NodeAction) -> Result<(), ApiError> {
        let audit = Audit::begin("administer node", format!("{action:?} {address:?}"));
        audit.around(self.cluster()?.administer(address, action), |()| "done".into()).await
    }

    /// Succeeds if searches can be answered, and otherwise says why not.
    pub fn ready(&self) -> Result<(), ApiError> {
        let cluster = self.cluster()?;
        if cluster.settings.models.is_some() {
            encode::loaded(self.0.encoder.get())?;
        }
        cluster.ready()
    }

    /// The metrics, in Prometheus's text format.
    pub async fn metrics(&self) -> String {
        let readings = match self.cluster() {
            Ok(cluster) => Some(cluster.readings().await),
            Err(_) => None,
        };
        self.0.metrics.render(&self.0.env.process_usage(), readings.as_ref())
    }
}
