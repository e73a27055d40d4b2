//! What is particular to S3: its settings, what its refusals mean, and its conditional writes.

use std::{env, iter};

use object_store::{
    ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, PutPayload, RetryConfig, RetryError,
    UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key},
    path::Path,
};

use crate::error::{Error, Result};

/// The settings of each source, in the client's order of preference. The client passes over a source that lacks one, and
/// in the end asks a metadata address that may not exist, or may give another role.
const CREDENTIAL_SOURCES: [&[Key]; 5] = [
    &[Key::AccessKeyId, Key::SecretAccessKey],
    &[Key::WebIdentityTokenFile, Key::RoleArn],
    &[Key::ContainerCredentialsRelativeUri],
    &[Key::ContainerCredentialsFullUri, Key::ContainerAuthorizationTokenFile],
    &[Key::MetadataEndpoint],
];

/// The S3 client's own retries end within seconds, and never renew a request's credentials. So it gets few, and
/// the archive sits out an outage.
const CLIENT_RETRIES: usize = 2;

/// A client for the bucket, set up by the `AWS_` variables. It sends nothing yet.
/// With it comes the server's address, which is empty for Amazon's own.
pub fn client(bucket: &str) -> Result<(AmazonS3, String)> {
    let variables =
        env::vars_os().filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
    let builder = configured(variables)?
        .with_bucket_name(bucket)
        // The client has one time limit for all requests. The archive sets its own, by each file's size.
        .with_config(Key::Client(ClientConfigKey::Timeout), "1day")
        .with_retry(RetryConfig { max_retries: CLIENT_RETRIES, ..RetryConfig::default() });
    let endpoint = [Key::S3Endpoint, Key::Endpoint].iter().find_map(|key| builder.get_config_value(key));
    Ok((builder.build()?, endpoint.unwrap_or_default()))
}

/// Refuses the slips that the client would only report later, and without the variable's name.
fn configured(variables: impl Iterator<Item = (String, String)>) -> Result<AmazonS3Builder> {
    let settings: Vec<(Key, String, String)> = variables
        .filter(|(name, _)| name.starts_with("AWS_"))
        .filter_map(|(name, value)| Some((name.to_ascii_lowercase().parse().ok()?, name, value)))
        .collect();
    let builder =
        settings.iter().fold(AmazonS3Builder::new(), |it, (key, _, value)| it.with_config(*key, value));
    let has = |key: &Key| builder.get_config_value(key).is_some();
    let allows_http = builder
        .get_config_value(&Key::Client(ClientConfigKey::AllowHttp))
        .is_some_and(|value| ["1", "true", "on", "yes", "y"].contains(&&*value.to_ascii_lowercase()));
    // The client prefers the endpoint that is for S3 alone.
    let endpoint = if has(&Key::S3Endpoint) { Key::S3Endpoint } else { Key::Endpoint };
    for (key, name, value) in settings {
        let is_one_word =
            [Key::AccessKeyId, Key::Token, Key::Region, Key::DefaultRegion, endpoint].contains(&key);
        let scheme = value.split_once("://").map(|(scheme, _)| scheme.to_ascii_lowercase());
        let fault = match (key, scheme.as_deref()) {
            _ if is_one_word && value.contains(char::is_whitespace) => "has a space or a line end; remove it",
            (Key::SecretAccessKey, _) if value.trim() != value => {
                "begins or ends with a space or a line end; remove it"
            }
            (Key::AccessKeyId | Key::SecretAccessKey, _) if value.is_empty() => "is empty",
            _ if key != endpoint => continue,
            (_, Some("http")) if !allows_http => {
                "has no TLS; begin it with https://, or set AWS_ALLOW_HTTP=true to send the backup unencrypted"
            }
            (_, Some("http" | "https")) => continue,
            _ => "must begin with https:// or http://",
        };
        return Err(Error::Variable { name, fault });
    }
    let name = |key: &Key| key.as_ref().to_ascii_uppercase();
    for source in CREDENTIAL_SOURCES {
        let Some(given) = source.iter().find(|key| has(key)) else { continue };
        return match source.iter().find(|key| !has(key)) {
            Some(needed) => Err(Error::HalfCredentials { given: name(given), needed: name(needed) }),
            None => Ok(builder),
        };
    }
    Err(Error::NoCredentials)
}

/// Replaces a file if it holds `expected`, and returns false if another writer has changed it. S3 may carry out a request
/// long after it was given up, so the write names the version that was compared.
pub async fn replace(
    store: &dyn ObjectStore,
    path: &Path,
    expected: &[u8],
    bytes: &[u8],
) -> object_store::Result<bool> {
    let (found, unchanged) = read_to_replace(store, path).await?;
    if found != expected {
        // An earlier attempt may have landed, and its answer been lost.
        return Ok(found == bytes);
    }
    store.put_opts(path, bytes.to_vec().into(), unchanged.into()).await.map(|_| true)
}

/// A file, and the condition that it is still as it is now.
pub async fn read_to_replace(
    store: &dyn ObjectStore,
    path: &Path,
) -> object_store::Result<(Vec<u8>, PutMode)> {
    let found = store.get(path).await?;
    let e_tag = found.meta.e_tag.clone();
    Ok((found.bytes().await?.into(), PutMode::Update(UpdateVersion { e_tag, version: None })))
}

/// Returns false if the store says that the condition does not hold.
pub async fn put_if(
    store: &dyn ObjectStore,
    path: &Path,
    bytes: &PutPayload,
    mode: PutMode,
) -> object_store::Result<bool> {
    match store.put_opts(path, bytes.clone(), mode.into()).await {
        Ok(_) => Ok(true),
        // The client reports a passing conflict with another request as a file that exists.
        Err(error) if code(&error) == Some("ConditionalRequestConflict") => Err(error),
        Err(object_store::Error::Precondition { .. } | object_store::Error::AlreadyExists { .. }) => {
            Ok(false)
        }
        Err(error) => Err(error),
    }
}

pub fn is_not_implemented(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotImplemented { .. }) || code(error) == Some("NotImplemented")
}

/// The client reports a missing bucket as it does a missing file.
pub fn lacks_bucket(error: &object_store::Error) -> bool {
    code(error) == Some("NoSuchBucket")
}

/// What to check, if a failure points at a setting.
pub fn advice(error: &object_store::Error) -> Option<&'static str> {
    if is_not_implemented(error) {
        return Some(
            "a backup needs conditional writes, or a late write could take seals out of it; unset \
             AWS_CONDITIONAL_PUT, or use a folder or another store",
        );
    }
    let status = failed_request(error)?.status().map(|status| status.as_u16());
    Some(match (code(error), status) {
        (Some("NoSuchBucket"), _) => "the bucket does not exist; check its name, and AWS_ENDPOINT",
        (Some("InvalidAccessKeyId"), _) => {
            "S3 does not know the key; check AWS_ACCESS_KEY_ID, and AWS_ENDPOINT"
        }
        (Some("SignatureDoesNotMatch"), _) => "S3 refused the signature; check AWS_SECRET_ACCESS_KEY",
        (Some("ExpiredToken" | "InvalidToken"), _) => "S3 refused the token; renew AWS_SESSION_TOKEN",
        (Some("RequestTimeTooSkewed"), _) => "S3 refused the request's time; check this machine's clock",
        (Some("AuthorizationHeaderMalformed" | "IllegalLocationConstraintException"), _) | (_, Some(301)) => {
            "the bucket may be in another region; check AWS_REGION"
        }
        (_, Some(401 | 403)) => {
            "access was denied; the credentials need s3:GetObject, s3:PutObject and s3:ListBucket"
        }
        (_, None) => "the bucket could not be reached; check AWS_ENDPOINT, AWS_REGION and the network",
        _ => return None,
    })
}

fn failed_request(error: &object_store::Error) -> Option<&RetryError> {
    iter::successors(Some(error as &dyn std::error::Error), |error| error.source())
        .find_map(|error| error.downcast_ref())
}

/// S3's own name for a refusal, such as `SlowDown`.
fn code(error: &object_store::Error) -> Option<&str> {
    Some(failed_request(error)?.body()?.split_once("<Code>")?.1.split_once("</Code>")?.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Only the settings are checked. No client is built.
    fn fault(changes: &[(&str, &str)]) -> Option<String> {
        let usual = [("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "hush")];
        let variables: std::collections::BTreeMap<_, _> = usual.iter().chain(changes).copied().collect();
        let variables = variables.into_iter().map(|(name, value)| (name.into(), value.into()));
        configured(variables).err().map(|error| error.to_string())
    }

    #[test]
    fn half_of_a_source_of_credentials_is_refused_and_not_passed_over() {
        let full_uri = "AWS_CONTAINER_CREDENTIALS_FULL_URI";
        for (given, needed) in [
            (full_uri, "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"),
            ("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", full_uri),
            ("AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"),
            ("AWS_ROLE_ARN", "AWS_WEB_IDENTITY_TOKEN_FILE"),
            ("AWS_SECRET_ACCESS_KEY", "AWS_ACCESS_KEY_ID"),
        ] {
            let with = |other: &str| {
                configured([given, other].map(|name| (name.into(), "unused".into())).into_iter())
            };
            let message = with("AWS_METADATA_ENDPOINT").unwrap_err().to_string();
            assert_eq!(message, format!("{given} needs {needed} too"));
            with(needed).unwrap();
            assert_eq!(fault(&[(given, "unused")]), None, "keys come first");
        }
    }

    #[test]
    fn a_slip_names_its_variable_and_shows_no_secret() {
        for (name, value, cause) in [
            ("AWS_ENDPOINT", "127.0.0.1:9000", "https://"),
            ("AWS_ENDPOINT_URL", "", "https://"),
            ("AWS_ENDPOINT_URL_S3", "http://127.0.0.1:9000", "AWS_ALLOW_HTTP"),
            ("AWS_ACCESS_KEY_ID", "hush\r", "line end"),
            ("AWS_ACCESS_KEY_ID", "", "empty"),
            ("AWS_SECRET_ACCESS_KEY", "hush\n", "line end"),
            ("AWS_SESSION_TOKEN", "hush\nhush", "line end"),
            ("AWS_REGION", "US East", "space"),
        ] {
            let message = fault(&[(name, value)]).unwrap();
            assert!(
                message.starts_with(name) && message.contains(cause) && !message.contains("hush"),
                "{message}"
            );
        }
        assert_eq!(fault(&[("AWS_ENDPOINT", "http://127.0.0.1"), ("AWS_ALLOW_HTTP", "True")]), None);
        assert_eq!(fault(&[("AWS_ENDPOINT", "unused"), ("AWS_ENDPOINT_URL_S3", "https://127.0.0.1")]), None);
    }
}
