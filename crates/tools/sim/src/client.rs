//! Calls a simulated gateway as an HTTP client would.

use std::sync::Arc;

use tidemark_api::{
    ApiError, DocumentQuery, DocumentResponse, Hold, HoldRequest, MissingQuery, MissingResponse, ReadRequest,
    ReadResponse, SearchRequest, SearchResponse, Session, WriteRequest, WriteResponse,
};
use tidemark_check::Failure;
use tidemark_core::Index;
use tidemark_gateway::Caller;
use tidemark_gateway::{Gateway, keys::Key};
use tidemark_wire::Address;
use tokio::sync::oneshot;

use crate::Cluster;

#[derive(Clone)]
pub struct Client {
    cluster: Arc<Cluster>,
    pub address: Address,
}

impl Client {
    pub(crate) fn new(cluster: Arc<Cluster>, address: Address) -> Self {
        Self { cluster, address }
    }

    /// The request runs in the gateway's process, so it pauses and dies with it. Dropping the call ends it.
    pub async fn call<T: Send + 'static, F: Future<Output = Result<T, ApiError>> + Send + 'static>(
        &self,
        request: impl FnOnce(Gateway) -> F,
    ) -> Result<T, Failure> {
        let listening =
            self.cluster.process(&self.address).and_then(|it| Some((it.gateway.get()?.clone(), it.env)));
        let (gateway, env) = listening.ok_or_else(|| Failure::NotSent("the gateway is down".into()))?;
        let (request, (mut answer, answered)) = (Box::pin(request(gateway)), oneshot::channel());
        env.spawn(async move {
            tokio::select! {
                biased;
                () = answer.closed() => {}
                outcome = request => drop(answer.send(outcome)),
            }
        });
        Ok(answered.await.map_err(|_| Failure::Unknown("the gateway died".into()))??)
    }
}

impl tidemark_check::Gateway for Client {
    fn name(&self) -> String {
        self.address.to_string()
    }

    async fn write(&self, index: Index, request: WriteRequest) -> Result<WriteResponse, Failure> {
        let write = self
            .call(|gateway| async move { Ok((gateway.write(index, request).await?, gateway.numbering()?)) });
        let (response, numbering) = write.await?;
        self.cluster.note_acknowledged(index, numbering.inner(index, response.commit));
        Ok(response)
    }

    async fn search(&self, request: SearchRequest) -> Result<SearchResponse, Failure> {
        self.call(|gateway| async move { gateway.search(&Caller::local(), request).await }).await
    }

    async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse, Failure> {
        self.call(|gateway| async move { gateway.read(&Caller::local(), index, request).await }).await
    }

    async fn document(&self, id: &str, session: Session) -> Result<DocumentResponse, Failure> {
        let (id, query) = (id.to_owned(), DocumentQuery { session: Some(session) });
        self.call(|gateway| async move { gateway.document(&Caller::local(), &id, query).await }).await
    }

    async fn missing(&self, index: Index) -> Result<MissingResponse, Failure> {
        self.call(
            |gateway| async move { gateway.missing(&Caller::local(), index, MissingQuery::default()).await },
        )
        .await
    }

    async fn place_hold(&self, request: HoldRequest) -> Result<Hold, Failure> {
        self.call(|gateway| async move { gateway.place_hold(&Key::local(), request).await }).await
    }

    async fn release_hold(&self, id: &str) -> Result<(), Failure> {
        let id = id.to_owned();
        self.call(|gateway| async move { gateway.release_hold(&Key::local(), &id).await }).await
    }

    async fn remove_writer(&self, index: Index, name: &str) -> Result<(), Failure> {
        let name = name.to_owned();
        self.call(|gateway| async move { gateway.remove_writer(index, &name).await.map(drop) }).await
    }
}
