//! Runs the protocol on tokio, real threads and the network.

mod budget;
mod event_loop;
mod paced_transfer;
mod priority;
mod threads;
mod transport;

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use rumordb_filesystem::FileSystem;
use rumordb_network::Network;
use rumordb_storage::Storage;
use rumordb_types::{
    ClientId, Clock, CommitId, Cut, HybridTimestamp, Layout, NodeId, PartitionId, SqlError,
    SqlResult, SqlState, VersionVector,
};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use self::event_loop::{EventLoop, Input, InputSender};
pub use self::priority::ThreadPriority;
use self::threads::Threads;
use self::transport::Transport;
use crate::ReadDeadline;
use crate::batch::{PreparedCommit, check_commit_size};
use crate::disk_reserve::{DiskAdmission, DiskReservation};
use crate::layout_state::build_refusal;
use crate::protocol::{
    Access, ClientTable, CompactCut, Event, Lane, Protocol, RecoveredState, RemoteWriters, Request,
    Response, Time, Topology, View, WriterLease,
};
use crate::worker::Workers;
use crate::{
    ClientToken, CommitReceipt, CommitRequest, ConfirmationRequest, DeferredCommits,
    FrontierConfirmation, LayoutRequest, LayoutState, NodeState, ReadPlan, ReplicationHealth,
    ReplicationOptions, WriteOrder,
};

/// How long a query waits for a node that is starting or recovering.
const READINESS_TIMEOUT: Duration = Duration::from_secs(5);

/// The last heartbeat of a stopped node has arrived and expired after this long.
const HEARTBEAT_EXPIRY_TIMEOUT: Duration = Duration::from_secs(7);
const HEARTBEAT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// More than the live lane acknowledges ahead of its replicas, in bytes.
const MAX_SMALL_BACKLOG_SIZE: u64 = 128 << 20;
/// The longest time for which the space of a commit stays reserved after its acknowledgement.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(30);
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The replication of one node. Its futures may be awaited on any tokio runtime.
pub struct Replication {
    file_system: Arc<dyn FileSystem>,
    storage: Arc<Storage>,
    workers: Arc<Workers>,
    network: Arc<Network>,
    clock: Arc<dyn Clock>,
    inputs: InputSender,
    view: Arc<ArcSwap<View>>,
    /// Whether the view is ready. It closes when the event loop and its threads have ended.
    readiness: watch::Receiver<bool>,
    layout_state: watch::Receiver<Arc<LayoutState>>,
    clients: Arc<ClientTable>,
    remote_writers: Arc<RemoteWriters>,
    /// The zero of the state machine's monotonic time.
    start_time: Instant,
    max_commit_size: usize,
    disk_admission: DiskAdmission,
    is_initial_disk_established: bool,
}

impl Replication {
    /// Recovers the commit log in the directory `log` of `file_system`, and starts the protocol on
    /// the current tokio runtime and the threads that write logs and run storage maintenance.
    /// `storage` must have the replicas that `layout_state` assigns to this node.
    pub fn start(
        file_system: Arc<dyn FileSystem>,
        clock: Arc<dyn Clock>,
        storage: Arc<Storage>,
        network: Arc<Network>,
        layout_state: LayoutState,
        options: ReplicationOptions,
    ) -> SqlResult<Arc<Self>> {
        let topology = Arc::new(Topology::new(Arc::new(layout_state)));
        network.set_layout(topology.layout.clone());
        network.add_removed_nodes(topology.state.list_removed_nodes());
        let (layout_state_sender, layout_state) = watch::channel(topology.state.clone());
        let mut recovered = RecoveredState::new(network.get_node_id());
        let (file_size, seed) = (options.log_file_size, rand::random());
        let workers = Workers::open(
            file_system.clone(),
            storage.clone(),
            topology.clone(),
            file_size,
            seed,
            &mut recovered,
        )?;
        let workers = Arc::new(workers);
        let is_initial_disk_established = recovered.is_established();
        let time =
            Time { monotonic: Duration::ZERO, unix_microseconds: clock.get_unix_microseconds() };
        let protocol = Protocol::new(recovered, topology, &options, rand::random(), time);
        let (inputs, receiver) = mpsc::unbounded_channel();
        let (readiness_sender, readiness) = watch::channel(false);
        let view = Arc::new(ArcSwap::new(protocol.get_view().clone()));
        let clients = protocol.get_client_table().clone();
        let (remote_writers, start_time) = (protocol.get_remote_writers().clone(), Instant::now());
        let event_loop = EventLoop {
            protocol,
            network: network.clone(),
            clock: clock.clone(),
            start_time,
            threads: Threads::start(workers.clone(), inputs.clone())?,
            transport: Transport::start(&network, inputs.clone(), options.compute_buffer_size()),
            view: view.clone(),
            layout_state: layout_state_sender,
            readiness: readiness_sender,
        };
        let max_commit_size = options.compute_max_commit_size();
        tokio::spawn(async {
            let _abort_on_panic = rumordb_types::AbortOnPanic;
            event_loop.run_until_stopped(receiver).await;
        });
        Ok(Arc::new(Self {
            file_system,
            storage,
            workers,
            network,
            clock,
            inputs,
            view,
            readiness,
            layout_state,
            clients,
            remote_writers,
            start_time,
            max_commit_size,
            disk_admission: DiskAdmission::default(),
            is_initial_disk_established,
        }))
    }

    /// Returns the value of [`Self::write_state_file`], unless the file `name` is missing or damaged. It blocks.
    pub fn read_state_file<T: serde::de::DeserializeOwned>(
        &self,
        name: &str,
    ) -> SqlResult<Option<T>> {
        crate::checksummed_file::read_value(&*self.file_system, name)
    }

    /// Durably replaces the small file `name` of the data directory by one that holds `value`. It blocks.
    pub fn write_state_file(&self, name: &str, value: &impl serde::Serialize) -> SqlResult<()> {
        crate::checksummed_file::write_value(&*self.file_system, name, value)
    }

    /// Returns whether the last process on this disk had become ready, and was not recovering at its end.
    pub fn has_started_on_established_disk(&self) -> bool {
        self.is_initial_disk_established
    }

    /// Commits `request`, and returns once it is durable (I1).
    pub async fn commit(&self, request: CommitRequest) -> SqlResult<CommitReceipt> {
        self.commit_in_order(request, WriteOrder::Known).await
    }

    /// Does the same. `order` tells how the commit follows the earlier writes of its client.
    pub async fn commit_in_order(
        &self,
        request: CommitRequest,
        order: WriteOrder,
    ) -> SqlResult<CommitReceipt> {
        self.check_peers_accept_node()?;
        let (view, is_large) = (self.view.clone(), crate::batch::has_large_mutation(&request));
        let (size_limit, thread_count) = (self.max_commit_size, self.storage.get_thread_count());
        let count_copies = move || view.load().get_layout_state().compute_max_set_size();
        let prepare_commit = move || {
            PreparedCommit::with_size_limit(request, size_limit, thread_count, count_copies)
        };
        let mut commit = match is_large {
            true => (tokio::task::spawn_blocking(prepare_commit).await)
                .map_err(|error| SqlError::internal(error.to_string()))??,
            false => prepare_commit()?,
        };
        commit.order = order;
        let sizes = commit.estimate_disk_sizes(|| self.storage.list_replicas().len());
        let space = self.storage.measure_usable_space();
        let reservations = (space.zip(sizes))
            .map(|(space, sizes)| self.disk_admission.admit_commit(space, sizes))
            .transpose()?;
        // The backlog of small commits matters only near the reserve.
        let is_tracked = commit.lane == Lane::Bulk
            || space.is_some_and(|space| {
                space.free_byte_count < space.compute_reserve() + MAX_SMALL_BACKLOG_SIZE
            });
        let receipt = match self.send_request(Request::Commit(commit)).await? {
            Response::Committed(receipt) => receipt,
            other => {
                return Err(SqlError::internal(format!("a commit got the response {other:?}")));
            }
        };
        if let (true, Some([_, reservation])) = (is_tracked, reservations) {
            tokio::spawn(hold_until_applied(reservation, self.storage.clone(), receipt.id));
        }
        Ok(receipt)
    }

    /// Sets whether this node mirrors the commit with the [`crate::CommitFence`] of `fence_id`. That applies to
    /// all messages that arrive after the call. A restart admits none.
    pub fn set_fence_admission(&self, fence_id: u64, is_admitted: bool) {
        _ = self.inputs.send(Input::Event(Event::FenceAdmissionChanged(fence_id, is_admitted)));
    }

    /// Starts the waits for other nodes that a commit of `client` would begin with. If this node has
    /// just been cut off, they then overlap with the timeout of the transaction's read.
    pub async fn anticipate_commit(&self, client: Option<ClientId>) {
        _ = self.send_request(Request::AnticipateCommit(client)).await;
    }

    /// Returns the largest size of the encoded writes of a commit, in bytes.
    pub fn get_max_commit_size(&self) -> usize {
        self.max_commit_size
    }

    /// Fails with SQLSTATE 54000 if [`Self::commit`] would refuse encoded writes of `size` bytes.
    pub fn check_commit_size(&self, size: usize) -> SqlResult<()> {
        check_commit_size(size, self.max_commit_size)
    }

    /// Chooses the cut of a query: `token` joined with the newest readable frontier. Fails with
    /// SQLSTATE 58R01 if this node is still recovering after a few seconds, or as
    /// [`Self::check_token`] does.
    pub async fn choose_cut(&self, token: &Cut) -> SqlResult<ReadPlan> {
        self.choose_cut_by_deadline(token, ReadDeadline::default()).await
    }

    /// Does the same for a statement, whose `deadline` limits the wait for a recovery.
    pub async fn choose_cut_by_deadline(
        &self,
        token: &Cut,
        deadline: ReadDeadline,
    ) -> SqlResult<ReadPlan> {
        if !self.view.load().is_ready() {
            self.check_serving()?;
            wait_excluding_pauses(
                deadline.limit_timeout(READINESS_TIMEOUT),
                self.wait_until_ready(),
            )
            .await;
        }
        let view = self.view.load();
        if view.is_ready() {
            view.check_token(&mut token.clone())?;
            let mut plan = view.choose_cut(token, self.clock.get_unix_microseconds());
            for notice in self.build_duplicate_notices(view.get_layout()) {
                plan.notices.push(notice);
                plan.completeness.complete_until = None;
            }
            return Ok(plan);
        }
        let (layout, id) = (self.network.get_layout(), self.network.get_node_id());
        let name = layout.get_node(id).map_or("", |node| &node.name);
        let message = format!(
            "node {name} answers no query until it has fetched the commits that its data directory lacks"
        );
        Err(SqlError::new(SqlState::DATA_UNAVAILABLE, message)
            .with_hint("Connect to another node."))
    }

    /// Chooses the same cut and notices without waiting, for the read that precedes a write by key.
    /// While this node is starting or recovering, its frontier may be outdated, so the plan has no
    /// replicas. A leaving node keeps them for the statements that it has begun.
    pub fn choose_lookup_cut(&self, token: &Cut) -> ReadPlan {
        let view = self.view.load();
        let mut plan = view.choose_cut(token, self.clock.get_unix_microseconds());
        let is_recovering = !view.is_ready() && view.check_serving().is_ok();
        plan.replicas.iter_mut().filter(|_| is_recovering).for_each(Vec::clear);
        plan
    }

    /// Returns `token` joined with the stable frontier, and the nearest replicas first. That frontier
    /// does not advance while any node lags, so no statement may read it in place of a query's cut.
    pub fn choose_stable_cut(&self, token: &Cut) -> ReadPlan {
        self.view.load().choose_stable_cut(token)
    }

    fn build_duplicate_notices(&self, layout: &Layout) -> impl Iterator<Item = String> {
        let nodes = self.network.list_duplicated_nodes().into_iter();
        nodes.filter_map(|node| layout.get_node(node)).map(|node| {
            format!(
                "the result may lack writes made in region {}: node {} runs in a second process",
                node.region, node.name
            )
        })
    }

    /// Removes from `token` the commits that were lost with a disk, and fails with SQLSTATE 58R01 if
    /// there were any. So one query of the session reports the loss, and the next ones succeed.
    pub fn check_token(&self, token: &mut Cut) -> SqlResult<()> {
        self.view.load().check_token(token)
    }

    /// Returns the current frontiers and states of nodes.
    pub fn get_view(&self) -> Arc<View> {
        self.view.load_full()
    }

    /// Returns `cut` without the closed origins that every node knows, for a message or a token.
    pub fn compact_cut(&self, cut: &Cut) -> CompactCut {
        self.view.load().get_bases().compact_cut(cut)
    }

    /// Reverses [`Self::compact_cut`] of any node. Fails with SQLSTATE 58R01 if this node has an old
    /// or empty disk, and has not yet reached a peer.
    pub fn expand_cut(&self, cut: &CompactCut) -> SqlResult<Cut> {
        self.view.load().get_bases().expand_cut(cut)
    }

    /// Returns the stable frontier.
    pub fn get_stable_cut(&self) -> Cut {
        self.view.load().get_stable_cut().clone()
    }

    /// Waits until the local replica of `partition` covers `vector`, and pulls what it lacks.
    /// Fails with SQLSTATE 58R01 after `timeout`, or at once while the node is recovering.
    pub async fn wait_for_cut(
        &self,
        partition: PartitionId,
        vector: &VersionVector,
        timeout: Duration,
    ) -> SqlResult<()> {
        if !self.covers_vector(partition, vector) {
            self.send_request(Request::WaitForCut { partition, vector: vector.clone(), timeout })
                .await?;
        }
        Ok(())
    }

    /// Waits as [`Self::wait_for_cut`] does, and beyond `timeout` for as long as the replica is
    /// catching up from reachable nodes. If it is at `timeout`, the wait also outlasts short outages of them.
    pub async fn catch_up_to_cut(
        &self,
        partition: PartitionId,
        vector: &VersionVector,
        timeout: Duration,
    ) -> SqlResult<()> {
        self.request_catch_up(partition, vector, timeout, timeout).await
    }

    /// Does the same for a read that has other replicas to try after `timeout`. It decides at `deadline`.
    pub async fn catch_up_by_deadline(
        &self,
        partition: PartitionId,
        vector: &VersionVector,
        timeout: Duration,
        deadline: ReadDeadline,
    ) -> SqlResult<()> {
        let [timeout, decision_timeout] =
            [timeout, ReadDeadline::TIMEOUT].map(|timeout| deadline.limit_timeout(timeout));
        self.request_catch_up(partition, vector, timeout, decision_timeout).await
    }

    async fn request_catch_up(
        &self,
        partition: PartitionId,
        vector: &VersionVector,
        timeout: Duration,
        decision_timeout: Duration,
    ) -> SqlResult<()> {
        if !self.covers_vector(partition, vector) {
            let vector = vector.clone();
            self.send_request(Request::CatchUpToCut {
                partition,
                vector,
                timeout,
                decision_timeout,
            })
            .await?;
        }
        Ok(())
    }

    fn covers_vector(&self, partition: PartitionId, vector: &VersionVector) -> bool {
        self.view.load().is_ready() && self.storage.get_vector(partition).covers(vector)
    }

    /// Returns the token of the last writes of `client` at this node, also before a restart.
    pub fn get_client_token(&self, client: ClientId) -> Cut {
        let mut token = self.clients.get_token(client);
        self.view.load().get_seals().remove_void_commits(&mut token.vector);
        token
    }

    /// Tells all nodes that `client` writes at this one, under a short deadline. They find its commits
    /// that are acknowledged while the lease exists.
    pub async fn announce_writer(&self, client: ClientId) -> Option<WriterLease> {
        match self.send_request(Request::AnnounceWriter(client)).await {
            Ok(Response::Announced(lease)) => Some(lease),
            _ => None,
        }
    }

    /// Returns false if [`Self::get_client_token`] has all writes of `client` that `access` needs.
    pub fn may_have_remote_writes(&self, client: ClientId, access: Access) -> bool {
        self.remote_writers.may_contain(client, access, self.start_time.elapsed())
    }

    /// Returns the last writes of `client` at all nodes. It asks those at which `client` writes, or
    /// their mirrors, under a short deadline.
    pub async fn fetch_client_token(&self, client: ClientId) -> ClientToken {
        self.request_client_token(client, Request::FetchClientToken(client)).await
    }

    /// Returns the same for a commit. In the first seconds of a partition, the answer may not name a
    /// node to which `client` has connected since it began.
    pub async fn fetch_preceding_writes(&self, client: ClientId) -> ClientToken {
        self.request_client_token(client, Request::FetchPrecedingWrites(client)).await
    }

    async fn request_client_token(&self, client: ClientId, request: Request) -> ClientToken {
        match self.send_request(request).await {
            Ok(Response::ClientToken(answer)) => answer,
            _ => {
                let mut unanswered_nodes: Vec<_> =
                    self.network.get_layout().nodes.iter().map(|node| node.id).collect();
                unanswered_nodes.retain(|&node| node != self.network.get_node_id());
                let silent_writers = unanswered_nodes.clone();
                ClientToken {
                    token: self.get_client_token(client),
                    unanswered_nodes,
                    silent_writers,
                    ..ClientToken::default()
                }
            }
        }
    }

    /// Waits until the queries of every reachable node include `cut`, without a token. Fails with
    /// SQLSTATE 58R01 after `timeout`.
    pub async fn wait_until_visible(&self, cut: &Cut, timeout: Duration) -> SqlResult<()> {
        // The protocol keeps a request until its timeout, also if the caller has been cancelled.
        const MAX_REQUEST_TIMEOUT: Duration = Duration::from_secs(20);
        let mut remaining_time = timeout;
        loop {
            let timeout = remaining_time.min(MAX_REQUEST_TIMEOUT);
            remaining_time -= timeout;
            let request = Request::WaitUntilVisible { vector: cut.vector.clone(), timeout };
            match self.send_request(request).await {
                Err(error)
                    if error.state == SqlState::DATA_UNAVAILABLE && !remaining_time.is_zero() => {}
                result => return result.map(drop),
            }
        }
    }

    /// Asks all members to confirm a frontier at which hidden data may be destroyed (I9).
    pub async fn confirm_frontier(
        &self,
        request: ConfirmationRequest,
    ) -> SqlResult<FrontierConfirmation> {
        match self.send_request(Request::ConfirmFrontier(request)).await? {
            Response::Confirmation(confirmation) => Ok(confirmation),
            response => unreachable!("expected a confirmation, got {response:?}"),
        }
    }

    /// Declares that the cuts of all present and future transactions of this node hold `commits`. From
    /// the first call on, the node confirms no other hiding commits.
    pub async fn set_transaction_bound(&self, commits: VersionVector) {
        _ = self.send_request(Request::SetTransactionBound(commits)).await;
    }

    /// Declares that the catalog has the DDL of `commits`. From the first call on, the node reports other
    /// commits as visible only once a replica holds them.
    pub async fn set_fetched_ddl(&self, commits: VersionVector) {
        _ = self.send_request(Request::SetFetchedDdl(commits)).await;
    }

    /// Makes this node publish its small commits `delay` after the replicas have received them, unless a
    /// client waits for their visibility. Derived state can then be updated before any query needs it.
    pub async fn set_publication_delay(&self, delay: Duration) {
        _ = self.send_request(Request::SetPublicationDelay(delay)).await;
    }

    /// Makes the existing files of the commit log disappear once their commits are released. It
    /// blocks while the log is being written.
    pub fn retire_log_files(&self) {
        self.workers.retire_log_files();
    }

    /// Starts a truncation of the log if a retired file still exists, and returns whether one does.
    pub async fn truncate_retired_log_files(&self) -> SqlResult<bool> {
        let workers = self.workers.clone();
        let has_files = tokio::task::spawn_blocking(move || workers.has_retired_log_files()).await;
        let has_files = has_files.map_err(|error| SqlError::internal(error.to_string()))??;
        if has_files {
            self.send_request(Request::TruncateLogs).await?;
        }
        Ok(has_files)
    }

    /// Starts to remove the void commits from this node's log, which may have their only copy. Returns
    /// whether they have left its files. Until then it must be called again.
    pub async fn discard_void_commits(&self) -> SqlResult<bool> {
        let (workers, seals) = (self.workers.clone(), self.get_view().get_seals().clone());
        let discard =
            tokio::task::spawn_blocking(move || (workers.discard_void_batches(&seals), seals));
        let (has_batches, seals) =
            discard.await.map_err(|error| SqlError::internal(error.to_string()))?;
        if self.truncate_retired_log_files().await? || has_batches {
            return Ok(false);
        }
        self.send_request(Request::DiscardVoidCommits(seals)).await.map(|_| true)
    }

    /// Returns the sequences `(from, to]` of each origin that this node's log holds, ascending.
    pub async fn list_log_ranges(&self) -> SqlResult<Vec<(rumordb_types::OriginId, u64, u64)>> {
        match self.send_request(Request::ListLogRanges).await? {
            Response::LogRanges(ranges) => Ok(ranges),
            response => unreachable!("expected log ranges, got {response:?}"),
        }
    }

    /// Returns the commits in this node's log that wait for silent writers of their clients.
    pub async fn list_deferred_commits(&self) -> SqlResult<Vec<DeferredCommits>> {
        match self.send_request(Request::ListDeferredCommits).await? {
            Response::DeferredCommits(commits) => Ok(commits),
            response => unreachable!("expected deferred commits, got {response:?}"),
        }
    }

    /// Returns whether [`Self::wait_until_ready`] would return at once.
    pub fn is_ready(&self) -> bool {
        self.view.load().is_ready()
    }

    /// Waits until this node has compared its disk with its peers and answers queries, or stops.
    pub async fn wait_until_ready(&self) {
        _ = self.readiness.clone().wait_for(|&is_ready| is_ready).await;
    }

    /// Returns the state of each node of the layout.
    pub fn list_node_states(&self) -> Vec<(NodeId, NodeState)> {
        let (view, layout) = (self.view.load(), self.network.get_layout());
        layout.nodes.iter().map(|node| (node.id, view.get_node_state(node.id))).collect()
    }

    /// Lets this node start on its empty disk without the peers that have not answered.
    pub async fn trust_empty_disk(&self) -> SqlResult<()> {
        self.send_request(Request::TrustEmptyDisk).await.map(drop)
    }

    /// Makes `request` durable at this node. The cluster then carries it out in the background.
    pub async fn change_layout(&self, request: LayoutRequest) -> SqlResult<()> {
        match &request {
            LayoutRequest::RemoveDeadNodes(names) => {
                self.check_heartbeats_stop("remove", names).await?
            }
            LayoutRequest::SuspendNodes(names) => {
                self.check_heartbeats_stop("suspend", names).await?
            }
            LayoutRequest::AddNodes(_) | LayoutRequest::DrainNodes(_) => {}
        }
        self.send_request(Request::ChangeLayout(request)).await.map(drop)
    }

    /// Fails if a node with one of `names` is down only as seen from this one.
    async fn check_heartbeats_stop(&self, action: &str, names: &[String]) -> SqlResult<()> {
        for name in names {
            let node = self.view.load().get_layout_state().find_node(name)?;
            let is_reached_by_others = || {
                self.view.load().get_node_state(node) == NodeState::Down
                    && self.network.has_heartbeat(node)
            };
            let expiry = async {
                while is_reached_by_others() {
                    tokio::time::sleep(HEARTBEAT_POLL_INTERVAL).await;
                }
            };
            wait_excluding_pauses(HEARTBEAT_EXPIRY_TIMEOUT, expiry).await;
            if is_reached_by_others() {
                return Err(build_refusal(
                    action,
                    name,
                    "it is up, and only its link to this node has failed",
                )
                .with_hint("Drain it instead, or stop it first."));
            }
        }
        Ok(())
    }

    /// Returns a receiver that is notified whenever this node adopts a layout state.
    pub fn subscribe_layout_state(&self) -> watch::Receiver<Arc<LayoutState>> {
        self.layout_state.clone()
    }

    /// Returns the layout with `version`, or fails with SQLSTATE 58R01 if this node does not use it.
    pub fn find_layout(&self, version: u64) -> SqlResult<Arc<Layout>> {
        let view = self.view.load();
        let layout =
            view.get_layout_state().list_layouts().find(|layout| layout.version == version);
        layout.cloned().ok_or_else(|| {
            SqlError::new(SqlState::DATA_UNAVAILABLE, format!("the node lacks layout {version:x}"))
        })
    }

    /// Fails with SQLSTATE 57P03 if this node takes no statements, because it joins or leaves, or
    /// because the cluster uses another process as this node.
    pub fn check_serving(&self) -> SqlResult<()> {
        self.view.load().check_serving()?;
        self.check_peers_accept_node()
    }

    /// Fails if a peer has said that the commits of this process would reach no other node.
    fn check_peers_accept_node(&self) -> SqlResult<()> {
        if self.network.is_superseded() {
            let message = "this node also runs at another address, at which the cluster uses it";
            return Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Connect to another node, and stop this process."));
        }
        if self.network.is_removed() {
            return Err(SqlError::new(
                SqlState::CANNOT_CONNECT_NOW,
                "this node was removed from the cluster",
            )
            .with_hint("Connect to another node."));
        }
        Ok(())
    }

    /// Returns the figures that an operator watches.
    pub fn measure_health(&self) -> ReplicationHealth {
        let times = (self.clock.get_unix_microseconds(), self.get_cluster_time().0);
        ReplicationHealth::measure(&self.view.load(), &self.storage, &self.network, times)
    }

    /// Returns the time of the cluster clock, which commit timestamps follow. It can be ahead of all wall
    /// clocks by any amount, and can jump forward.
    pub fn get_cluster_time(&self) -> HybridTimestamp {
        self.view.load().get_cluster_time(self.start_time.elapsed())
    }

    /// Returns the storage of this node.
    pub fn get_storage(&self) -> &Arc<Storage> {
        &self.storage
    }

    /// Returns the bytes that admitted commits have yet to write. Other writers to the disk must leave them free.
    pub fn get_reserved_byte_count(&self) -> u64 {
        self.disk_admission.get_reserved_byte_count()
    }

    /// Returns the network of this node.
    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Stops the protocol and waits for its threads. The network keeps running.
    pub async fn shutdown(&self) {
        _ = self.inputs.send(Input::Stop);
        _ = self.readiness.clone().wait_for(|_| false).await;
    }

    async fn send_request(&self, request: Request) -> SqlResult<Response> {
        let (responder, response) = oneshot::channel();
        _ = self.inputs.send(Input::Request(request, responder));
        response
            .await
            .map_err(|_| SqlError::new(SqlState::ADMIN_SHUTDOWN, "the node is shutting down"))?
    }
}

impl Drop for Replication {
    fn drop(&mut self) {
        _ = self.inputs.send(Input::Stop);
    }
}

/// Waits for `future`, for at most `timeout`. A pause of this process counts as one short step.
async fn wait_excluding_pauses(timeout: Duration, future: impl Future<Output = ()>) {
    const STEP_COUNT: u32 = 50;
    let mut future = std::pin::pin!(future);
    for _ in 0..STEP_COUNT {
        if tokio::time::timeout(timeout / STEP_COUNT, &mut future).await.is_ok() {
            return;
        }
    }
}

/// Drops the reservation once a replica in `storage` holds `commit`.
async fn hold_until_applied(
    _reservation: DiskReservation,
    storage: Arc<Storage>,
    commit: CommitId,
) {
    let commits = VersionVector::from_iter([(commit.origin, commit.sequence)]);
    let deadline = Instant::now() + RESERVATION_TIMEOUT;
    while !storage.list_missing_commits(&commits).is_empty() && Instant::now() < deadline {
        tokio::time::sleep(RESERVATION_POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pause_does_not_count_towards_a_wait() {
        let (start_time, second) = (Instant::now(), Duration::from_secs(1));
        let pause = async {
            sleep(second).await;
            advance(20 * second).await;
        };
        tokio::join!(wait_excluding_pauses(5 * second, std::future::pending()), pause);
        assert!((24 * second..26 * second).contains(&start_time.elapsed()));
    }
}
