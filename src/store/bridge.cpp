#include "store/bridge.hpp"

#include <boost/asio.hpp>

#include "store/marks.hpp"
#include "store/sockets.hpp"

namespace seawall::store {
namespace {

using asio::awaitable;
using config::NodeId;
using Local = asio::local::stream_protocol;

constexpr size_t kChunkBytes = 64 << 10;
constexpr size_t kMaxMeshBacklogBytes = 8 << 20;
constexpr size_t kMaxUnwrittenBytes = 256 << 20;
constexpr auto kAwait = asio::as_tuple(asio::use_awaitable);

struct Connection {
  Local::socket socket;
  NodeId peer;
  std::uint64_t id;
  std::string unwritten;
  bool is_writing = false;
  bool peer_has_closed = false;
};
using ConnectionPtr = std::shared_ptr<Connection>;

}  // namespace

class Bridge::Shared : public std::enable_shared_from_this<Shared> {
 public:
  Shared(node::Node& node, Path folder) : node_(node), folder_(std::move(folder)) {}

  void listen_for_other_controllers() {
    for (const config::Controller& controller : node_.config().controllers) {
      for (const Door door : {Door::peer, Door::client}) {
        const Path path = folder_ / socket_name(controller.name, door);
        if (controller.id == node_.self().id || acceptors_.contains(path)) continue;
        std::filesystem::remove(path);
        auto& acceptor =
            acceptors_.try_emplace(path, node_.loop(), Local::endpoint(path.string())).first->second;
        spawn(accept(acceptor, controller.id, door));
      }
    }
  }

  void enter(Epoch epoch) {
    epoch_ = epoch;
    close_if([](NodeId) { return true; });
  }

  void receive(NodeId from, const wire::Chunk& chunk) {
    if (chunk.opens()) {
      if (from_wire(chunk.epoch()) != epoch_) return send_close(from, chunk.connection());
      Local::socket socket(node_.loop());
      const Door door = chunk.to_client_socket() ? Door::client : Door::peer;
      boost::system::error_code shows_at_first_read;
      std::ignore =
          socket.connect((folder_ / socket_name(node_.self().name, door)).string(), shows_at_first_read);
      adopt(std::move(socket), from, chunk.connection());
    }
    const auto found = connections_.find({from, chunk.connection()});
    if (found == connections_.end()) return;
    const ConnectionPtr connection = found->second;
    connection->unwritten += chunk.data();
    connection->peer_has_closed = chunk.closes();
    if (connection->unwritten.size() > kMaxUnwrittenBytes) return close(*connection);
    if (!std::exchange(connection->is_writing, true)) spawn(write(connection));
  }

  void close_if(const std::function<bool(NodeId)>& is_lost) {
    for (const auto& [key, connection] : decltype(connections_)(connections_)) {
      if (is_lost(connection->peer)) close(*connection);
    }
  }

  void stop() {
    close_if([](NodeId) { return true; });
    for (auto& [path, acceptor] : acceptors_) acceptor.close();
  }

 private:
  void spawn(awaitable<void> task) {
    asio::co_spawn(node_.loop(), std::move(task), [self = shared_from_this()](const std::exception_ptr&) {});
  }

  template <class Fill>
  void send(NodeId peer, std::uint64_t id, Fill fill) {
    wire::Envelope envelope;
    envelope.mutable_chunk()->set_connection(id);
    fill(*envelope.mutable_chunk());
    node_.mesh().send_message(peer, mesh::Topic::store, as_bytes(envelope.SerializeAsString()));
  }

  void send_close(NodeId peer, std::uint64_t id) {
    send(peer, id, [](wire::Chunk& chunk) { chunk.set_closes(true); });
  }

  awaitable<void> accept(Local::acceptor& acceptor, NodeId peer, Door door) {
    while (acceptor.is_open()) {
      auto [error, socket] = co_await acceptor.async_accept(kAwait);
      if (error || node_.mesh().find_peer(peer) == nullptr) continue;
      const std::uint64_t id = secret_number();
      send(peer, id, [&](wire::Chunk& chunk) {
        chunk.set_opens(true);
        *chunk.mutable_epoch() = to_wire(epoch_);
        chunk.set_to_client_socket(door == Door::client);
      });
      adopt(std::move(socket), peer, id);
    }
  }

  void adopt(Local::socket socket, NodeId peer, std::uint64_t id) {
    const auto connection = std::make_shared<Connection>(Connection{std::move(socket), peer, id});
    connections_[{peer, id}] = connection;
    spawn(read(connection));
  }

  awaitable<void> read(ConnectionPtr connection) {
    std::string buffer(kChunkBytes, '\0');
    for (;;) {
      const auto [error, size] = co_await connection->socket.async_read_some(asio::buffer(buffer), kAwait);
      if (error || !connection->socket.is_open()) co_return close(*connection);
      send(connection->peer, connection->id,
           [&](wire::Chunk& chunk) { chunk.set_data(buffer.data(), size); });
      // Only a bulk transfer waits, so that heartbeats keep going beside it.
      while (size == kChunkBytes &&
             node_.mesh().backlog_bytes(connection->peer, mesh::Topic::store) > kMaxMeshBacklogBytes) {
        co_await asio::steady_timer(node_.loop(), 5ms).async_wait(kAwait);
      }
    }
  }

  awaitable<void> write(ConnectionPtr connection) {
    while (!connection->unwritten.empty()) {
      const std::string data = std::exchange(connection->unwritten, {});
      const auto [error, size] = co_await asio::async_write(connection->socket, asio::buffer(data), kAwait);
      if (error) co_return close(*connection);
    }
    connection->is_writing = false;
    if (connection->peer_has_closed) close(*connection);
  }

  void close(Connection& connection) {
    const auto held = connections_.extract({connection.peer, connection.id});
    if (held.empty()) return;
    connection.socket.close();
    send_close(connection.peer, connection.id);
  }

  node::Node& node_;
  Path folder_;
  Epoch epoch_;
  std::map<Path, Local::acceptor> acceptors_;
  std::map<std::pair<NodeId, std::uint64_t>, ConnectionPtr> connections_;
};

Bridge::Bridge(node::Node& node, const Path& socket_folder)
    : shared_(std::make_shared<Shared>(node, socket_folder)) {
  shared_->listen_for_other_controllers();
  node.on_reload([this] { shared_->listen_for_other_controllers(); });
  // A new session may have lost bytes of the old one, and etcd dials again.
  node.mesh().on_session(
      [this](const mesh::Peer& peer) { shared_->close_if([&](NodeId id) { return id == peer.id; }); });
}

Bridge::~Bridge() {
  shared_->stop();
}

void Bridge::enter(Epoch epoch) {
  shared_->enter(epoch);
}

void Bridge::receive(NodeId from, const wire::Chunk& chunk) {
  shared_->receive(from, chunk);
}

}  // namespace seawall::store
