#include "rollout/gateway_end.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "base/state_file.hpp"
#include "node/node.hpp"
#include "rollout/gateway_logic.hpp"
#include "rollout/thread.hpp"
#include "rollout/version_file.hpp"
#include "rules/text.hpp"

namespace seawall::rollout {
namespace {

constexpr Duration kSamplePeriod = 2s;
constexpr int kMaxWaitingAbusers = 50'000;

}  // namespace

class GatewayEnd::Shell {
 public:
  Shell(node::Node& node, std::function<ClientSample()> sample_clients)
      : mesh_(node.mesh()),
        partners_file_(node.loop(), node.directories().state / "partners"),
        request_rules_file_(node.loop(), node.directories().state / "request-rules"),
        version_(node),
        thread_(node.loop(), 1),
        logic_(mesh_, on_thread(thread_)),
        ticker_(node.loop(), kTickPeriod, [this](Instant now) { tick(now); }),
        sample_clients_(std::move(sample_clients)),
        sampler_(node.loop(), kSamplePeriod, [this](Instant) { send(sample_clients_()); }) {
    mesh_.on_receive(mesh::Topic::lease, [this](const mesh::Peer& from, ByteView payload) {
      logic_.handle_datagram(from, payload, Clock::now());
    });
    mesh_.on_receive(mesh::Topic::rules, [this](const mesh::Peer& from, ByteView payload) {
      logic_.handle_page(from, payload, Clock::now());
      save_version();
    });
    mesh_.on_receive(mesh::Topic::abuse, [this](const mesh::Peer& from, ByteView payload) {
      if (from.role == Role::gateway) return on_spending(payload);
      if (logic_.handle_partners(from, payload)) partners_file_.save(partners().message());
    });
    load_partners();
    load_request_rules();
    logic_.remember(version_.newest(), version_.is_proven());
    mesh_.on_session([this](const mesh::Peer& peer) {
      logic_.handle_session(peer, Clock::now());
      if (peer.role == Role::controller) send(sample_clients_());
    });

    node.api().add("GET", kServedPath,
                   [this](const http::Request&, const http::Respond& respond) { tell_rules(respond); });
    node.add_need("the controllers' word on the rules", [this] { return logic_.vouches(); });
    node.add_need("the newest request rules from a controller", [this] { return !logic_.is_behind(); });
    node.add_need("a disk that takes its copy of the rules", [this] {
      return !version_.file().has_failed() && !request_rules_file_.has_failed() &&
             !partners_file_.has_failed();
    });
    node.add_status("rules", [this] {
      return http::Json{{"holds", logic_.archive().newest().value},
                        {"released", logic_.released().value},
                        {"vouches", logic_.vouches()}};
    });
    node.add_metrics([this](node::Metrics& metrics) {
      metrics.gauge("rules_held_version", "The newest rule version that this gateway can pass on.",
                    static_cast<double>(logic_.archive().newest().value));
      metrics.gauge("rules_vouching", "Whether this gateway vouches for sites' leases.",
                    logic_.vouches() ? 1 : 0);
      metrics.gauge("rules_log_bytes", "Memory that the encoded rule log takes.",
                    static_cast<double>(logic_.archive().bytes()));
    });
  }

  void block(const Prefix& source, Duration lifetime, std::uint32_t syns_per_s) {
    if (syns_per_s == 0) logic_.own_bans().add(source, Clock::now() + lifetime);
    if (abusers_.abusers_size() >= kMaxWaitingAbusers) return;
    auto* abuser = abusers_.add_abusers();
    abuser->set_source(source.to_string());
    abuser->set_lifetime_s(std::chrono::ceil<std::chrono::seconds>(lifetime).count());
    abuser->set_syns_per_s(syns_per_s);
  }

  std::vector<Prefix> take_unblocked() { return logic_.own_bans().take_lifted(); }
  [[nodiscard]] const Partners& partners() const { return logic_.partners(); }
  [[nodiscard]] const std::vector<rules::Record>& request_rules() const { return logic_.request_rules(); }
  [[nodiscard]] bool is_behind() const { return logic_.is_behind() && !interim_rules(); }
  [[nodiscard]] const std::optional<MissedRules::Records>& interim_rules() const {
    return logic_.interim_rules();
  }
  [[nodiscard]] bool is_irreplaceable(Duration silence) const {
    return logic_.is_irreplaceable(Clock::now(), silence);
  }

  std::function<void(ByteView)> on_spending = [](ByteView) {};

 private:
  void tell_rules(const http::Respond& respond) {
    const auto work = [layers = logic_.archive().layers(), partners = partners().message()] {
      const DeltaPtr all = fold(layers);
      if (!all) throw Error("its rules are damaged");
      wire::Served served;
      served.mutable_pages()->Assign(all->pages.pages.begin(), all->pages.pages.end());
      served.set_partners(partners);
      return encode(served);
    };
    thread_.run(work, [respond](Outcome<std::string> body) {
      respond(body.value
                  ? http::Response{.content_type = "application/octet-stream", .body = std::move(*body.value)}
                  : http::Response::error(500, body.error));
    });
  }

  void load_partners() {
    if (!std::filesystem::exists(partners_file_.path())) return;
    auto partners = Partners::from_message(as_bytes(read_file(partners_file_.path())));
    if (partners) return logic_.restore(std::move(*partners));
    spdlog::warn("{} is damaged, so partners are unknown until a controller is heard",
                 partners_file_.path().string());
  }

  void load_request_rules() try {
    if (!exists(request_rules_file_.path())) return;
    auto records = from_text(read_file(request_rules_file_.path()));
    saved_request_rules_ = records;
    logic_.restore(std::move(records));
  } catch (const InputError& error) {
    spdlog::warn("ignoring {}: {}", request_rules_file_.path().string(), error.what());
  }

  void save_request_rules() {
    if (saved_request_rules_ == request_rules()) return;
    saved_request_rules_ = request_rules();
    request_rules_file_.save(to_text(request_rules()));
  }

  void save_version() {
    const Stamp stamp = logic_.received();
    version_.save(stamp, logic_.is_proven(),
                  [this, stamp] { logic_.note_on_disk(stamp.version, Clock::now()); });
  }

  void tick(Instant now) {
    logic_.set_disk_works(!version_.file().is_stuck());
    logic_.tick(now);
    save_request_rules();
    if (logic_.is_proven() != version_.is_proven()) save_version();
    if (abusers_.abusers().empty() || !is_ready(mesh_.find_peer(logic_.leader()), mesh::Topic::abuse)) return;
    mesh_.send_message(logic_.leader(), mesh::Topic::abuse, as_bytes(encode(abusers_)));
    abusers_.Clear();
  }

  /// To every controller, so that a new leader guards its first write.
  void send(const ClientSample& sample) {
    wire::Clients clients;
    clients.set_connections(sample.connections);
    for (const IpAddress& address : sample.addresses)
      clients.add_addresses(std::string(as_text(address.bytes())));
    const std::string message = encode(clients);
    for (const mesh::Peer& peer : mesh_.peers(Role::controller)) {
      if (is_ready(&peer, mesh::Topic::clients))
        mesh_.send_message(peer.id, mesh::Topic::clients, as_bytes(message));
    }
  }

  [[nodiscard]] bool is_ready(const mesh::Peer* peer, mesh::Topic topic) const {
    return peer != nullptr && peer->reachable && mesh_.backlog_bytes(peer->id, topic) < (size_t{64} << 10);
  }

  mesh::Mesh& mesh_;
  StateFile partners_file_;
  StateFile request_rules_file_;
  std::vector<rules::Record> saved_request_rules_;
  VersionFile version_;
  ThreadPool thread_;
  GatewayLogic logic_;
  wire::Abusers abusers_;
  Ticker ticker_;
  std::function<ClientSample()> sample_clients_;
  Ticker sampler_;
};

GatewayEnd::GatewayEnd(node::Node& node, std::function<ClientSample()> sample_clients)
    : shell_(std::make_unique<Shell>(node, std::move(sample_clients))) {}

GatewayEnd::~GatewayEnd() = default;

void GatewayEnd::block(const Prefix& source, Duration lifetime, std::uint32_t syns_per_s) {
  shell_->block(source, lifetime, syns_per_s);
}

const std::vector<rules::Record>& GatewayEnd::request_rules() const {
  return shell_->request_rules();
}

std::vector<Prefix> GatewayEnd::take_unblocked() {
  return shell_->take_unblocked();
}

const std::optional<std::vector<rules::Record>>& GatewayEnd::interim_rules() const {
  return shell_->interim_rules();
}

bool GatewayEnd::is_behind() const {
  return shell_->is_behind();
}

bool GatewayEnd::is_irreplaceable(Duration silence) const {
  return shell_->is_irreplaceable(silence);
}

void GatewayEnd::on_spending(std::function<void(ByteView)> handler) {
  shell_->on_spending = std::move(handler);
}

const Partners& GatewayEnd::partners() const {
  return shell_->partners();
}

}  // namespace seawall::rollout
