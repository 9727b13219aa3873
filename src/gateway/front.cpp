#include "gateway/front.hpp"

#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include "admission/permit_pool.hpp"
#include "base/error.hpp"
#include "gateway/setup.hpp"

namespace seawall::gateway {
namespace {

constexpr Duration kLately = 5s;
/// After a node has given notice. It ends, because that node may have had a wrong file.
constexpr Duration kStandingAside = 5min;
/// A node that still answers so long after its notice has taken it back.
constexpr Duration kUntilShutOut = 10s;
namespace wire = proxy::wire;

constexpr Duration kTicketKeyLifetime = 12h;

std::vector<std::pair<std::string, Endpoint>> services_of(const config::MeshConfig& mesh) {
  std::vector<std::pair<std::string, Endpoint>> services;
  services.reserve(mesh.services.size());
  for (const config::Service& service : mesh.services) services.emplace_back(service.name, service.endpoint);
  return services;
}

bool reaches_most_gateways(node::Node& node) {
  const size_t others =
      std::ranges::count_if(node.mesh().peers(config::Role::gateway), &mesh::Peer::reachable);
  return 2 * (others + 1) > node.config().gateways().size();
}

}  // namespace

Front::Front(node::Node& node, admission::Admission& admission, ledger::Ledger& ledger,
             std::vector<std::string> worker_command, Handlers handlers)
    : node_(node),
      admission_(admission),
      handlers_(std::move(handlers)),
      services_(services_of(node.config())),
      regulars_(node.loop(), node.directories().state / "regulars", admission.sources()),
      known_addresses_(node),
      crew_(node.loop(), std::move(worker_command), crew_size(), make_setup(node),
            {.on_message = std::bind_front(&Front::on_message, this),
             .on_death =
                 [this](proxy::WorkerId worker) {
                   desk_.on_death(worker);
                   detours_.on_death(worker);
                 },
             .on_closed =
                 [this](std::uint64_t connection) {
                   admission_.on_closed(connection);
                   handlers_.on_closed(connection);
                 }}),
      limbo_(node.loop(), crew_.setup(), admission::kCoolingTime, node.directories().runtime / "barred",
             // One copy outlasts a disk that is full or hangs, and the other a reboot.
             {node.directories().runtime / "unconfirmed", node.directories().state / "unconfirmed"}),
      detours_(node, crew_),
      desk_(node.loop(), admission, ledger, limbo_, detours_,
            [this](proxy::WorkerId worker) { return crew_.outbox(worker); }),
      ticker_(node.loop(), 100ms, [this](Instant now) { tick(now); }),
      ticket_rotation_(node.loop(), [this](Instant) {
        try {
          reload();
        } catch (const Error& error) {
          spdlog::error("{}", error.what());
        }
      }) {
  admission.set_handlers({.on_ban = std::bind_front(&Front::ban, this),
                          .on_eviction = std::bind_front(&proxy::Crew::evict, &crew_)});
  check_health(crew_.setup());
  ticket_rotation_.set(Clock::now() + kTicketKeyLifetime);
  node.before_reload([this] { check_replacements(crew_.setup(), make_setup(node_)); });
  node.on_reload([this] {
    notices_.clear();
    reload();
  });
  node.mesh().on_receive(mesh::Topic::notice, [this](const mesh::Peer& from, ByteView) {
    if (from.role == config::Role::site) return;
    spdlog::warn("another node's mesh.toml no longer has this gateway, so it sends its clients elsewhere");
    notices_[from.id] = Clock::now();
  });
  node.add_needs([this] {
    std::map<std::string, bool> is_served;
    for (const auto& finding : health_->findings())
      is_served[finding.service] |= finding.healthy && finding.has_passed;
    std::vector<std::string> unmet;
    for (const auto& [service, served] : is_served) {
      if (!served) unmet.push_back("a healthy application of " + service);
    }
    return unmet;
  });
  node.add_need("workers that answer", [this] { return crew_.is_whole(); });
  node.add_status("proxy", [this] { return status(); });
  node.add_metrics([this](node::Metrics& metrics) { collect(metrics); });
}

Front::~Front() {
  admission_.set_handlers({});
  admission_.bequeath();
}

proxy::Crew::Size Front::crew_size() const {
  return {node_.config().gateway.workers, node_.config().gateway.max_connections};
}

void Front::reload() {
  ticket_rotation_.set(Clock::now() + kTicketKeyLifetime);
  try {
    wire::Setup setup = make_setup(node_);
    check_replacements(crew_.setup(), setup);
    crew_.reconfigure(crew_size(), std::move(setup));
  } catch (const Error& error) {
    throw Error("keeping the present certificates and applications: {}", error.what());
  }
  services_ = services_of(node_.config());
  limbo_.reconfigure(crew_.setup());
  check_health(crew_.setup());
}

void Front::check_health(const wire::Setup& setup) {
  if (health_) return health_->reconfigure(setup);
  const auto ask_permit = [this](std::function<void(proxy::SharedPermit)> decide) {
    // It belongs to no service, so that no service's own limits hold it back.
    const admission::Request request{.service = admission_.number_of("(checks)"), .exempt = true};
    admission_.request(request, {.deadline = Clock::now() + admission::kLongWait},
                       [decide = std::move(decide)](admission::Decision, admission::Grant grant) {
                         decide(std::move(grant.permit));
                       });
  };
  health_.emplace(node_.loop(), setup, limbo_, ask_permit,
                  std::bind_front(&proxy::Crew::tell_of_trial, &crew_));
}

bool Front::admit(const IpAddress& client, size_t service) {
  const auto& services = node_.config().services;
  const bool known = service < services.size() && std::ranges::any_of(
                                                      services_,
                                                      [&](const auto& one) {
                                                        return one.first == services[service].name &&
                                                               one.second == services[service].endpoint;
                                                      });
  const bool has_room = crew_.has_room();
  const bool admitted =
      known && has_room && !has_reached(Drain::Stage::closing) &&
      admission_.admit_connection(client, node_.config().filter.count_only || handlers_.is_protected(client));
  if (!admitted) ++refused_connections_;
  if (!has_room || (!admitted && crowds_out_several(client))) {
    ++refused_for_room_;
    last_refusal_ = Clock::now();
  }
  return admitted;
}

// One source that wants too many connections is no outage.
bool Front::crowds_out_several(const IpAddress& refused) {
  if (!admission_.must_leave_room(refused)) return false;
  const admission::SourceId source = admission::source_of(refused);
  const Instant now = Clock::now();
  const auto last = std::exchange(last_crowded_out_, std::pair(source, now));
  return last && last->first != source && now - last->second < kLately;
}

void Front::accept(std::uint64_t connection, const IpAddress& client, size_t service, UniqueFd socket) {
  admission_.on_opened(connection, client);
  crew_.adopt(connection, node_.config().services[service].name, client, std::move(socket),
              handlers_.is_protected(client));
}

void Front::on_message(proxy::WorkerId worker, const wire::FromWorker& message) {
  const Instant now = Clock::now();
  if (drain_ && message.transferring()) drain_->on_transfer(now);
  if (message.handshake_lag_ms() > 0) admission_.note_handshake_lag(message.handshake_lag_ms() * 1ms);
  for (const wire::Question& forecast : message.forecasts()) {
    if (admission_.has_room(admission_.number_of(forecast.service()))) desk_.on_forecast(worker, forecast);
  }
  for (const detour::wire::Parcel& parcel : message.parcels()) detours_.send(worker, parcel);
  for (const wire::BodyTrial& wanted : message.wanted_trials()) health_->request_trial(wanted);
  for (const wire::Silence& silence : message.silences()) desk_.on_silence(worker, silence);
  for (const wire::Report& report : message.reports()) desk_.on_report(worker, report);
  for (const std::uint64_t ticket : message.uploaded()) desk_.on_uploaded(worker, ticket);
  for (const std::uint64_t ticket : message.ended()) desk_.on_ended(worker, ticket);
  for (const wire::Question& question : message.questions()) on_question(now, worker, question);
}

size_t Front::index_of(const std::string& service) const {
  const auto& services = node_.config().services;
  return std::ranges::find(services, service, &config::Service::name) - services.begin();
}

void Front::on_question(Instant now, proxy::WorkerId worker, const wire::Question& question) {
  using Kind = admission::Request::Kind;
  const detour::wire::Passage& passage = question.passage();
  const bool is_guest = passage.hops() > 0;
  if (drain_ && !is_guest && !question.first_on_connection()) drain_->on_request(now);
  const IpAddress client = IpAddress::from_bytes(as_bytes(question.client_address()));
  // It has waited in the tunnels' socket and for its worker.
  const Duration behind = node_.mesh().input_lag(now) + (now - Instant(Duration(question.behind_since_ns())));
  desk_.on_question(
      worker, question,
      {.source = admission::source_of(client),
       .service = admission_.number_of(question.service()),
       .route = question.route(),
       .kind = question.long_body()  ? Kind::upload
               : question.may_last() ? Kind::lasting
                                     : Kind::brief,
       .first = question.first_on_connection(),
       // A client with a certificate is never taken for a flooder.
       .eager = question.eager() && !question.certified(),
       .follows_refusal = question.follows_refusal(),
       .exempt = handlers_.is_protected(client),
       .may_detour = !is_guest,
       .found_no_application = question.found_no_application(),
       .refused_by =
           question.has_refused_by() ? std::optional(config::NodeId{question.refused_by()}) : std::nullopt,
       .spent = passage.spent_ms() * 1ms + std::max(behind, Duration()),
       .guest = is_guest ? std::optional<admission::Weight>(passage.weight()) : std::nullopt});
}

void Front::ban(const IpAddress& source, Duration lifetime) {
  ++bans_;
  if (const Instant now = Clock::now(); now >= next_ban_told_) {
    next_ban_told_ = now + 1s;
    spdlog::info("banning {} for {:.0f} s: it keeps ignoring refusals ({} bans so far)", source.to_string(),
                 to_seconds(lifetime), bans_);
  }
  crew_.ban(source);
  handlers_.on_ban(source, lifetime);
}

void Front::drain(std::function<void()> on_drained) {
  spdlog::info("draining {} connections", crew_.connections());
  const config::GatewaySettings& settings = node_.config().gateway;
  drain_.emplace(from_seconds(settings.drain_s), from_seconds(settings.application_timeout_s), Clock::now());
  on_drained_ = std::move(on_drained);
  tick(Clock::now());
}

void Front::tick(Instant now) {
  const bool has_site = !node_.mesh().peers(config::Role::site).empty();
  has_had_site_ |= has_site;
  if (drain_) {
    // Once the last session with a site has ended, no client can be heard or answered.
    const size_t clients = has_had_site_ && !has_site ? 0 : crew_.connections();
    drain_->tick(now, clients + desk_.in_flight() + desk_.at_applications());  // guests too
    sd_notify(0,
              "EXTEND_TIMEOUT_USEC=60000000");  // the settings bound a drain, and the unit cannot know them
  }

  std::erase_if(notices_, [&](const auto& notice) {
    const mesh::Peer* sender = node_.mesh().find_peer(notice.first);
    return now - notice.second >= (sender != nullptr && sender->reachable ? kUntilShutOut : kStandingAside);
  });
  const bool is_dismissed = !notices_.empty();
  const bool is_leaving = drain_ || is_dismissed;
  wire::Conditions conditions;
  conditions.set_draining(is_leaving);
  conditions.set_crowded(admission_.is_short_of_connections());
  conditions.set_closing(has_reached(Drain::Stage::closing));
  known_addresses_.learn(health_->findings());
  for (const IpAddress& address : known_addresses_.all()) conditions.add_known_addresses(address.to_string());
  std::vector<bool> healthy(node_.config().services.size());
  std::set<Endpoint> barred;
  for (const auto& finding : health_->findings()) {
    if (const size_t index = index_of(finding.service); finding.healthy && index < healthy.size())
      healthy[index] = true;
    if (finding.healthy) continue;
    wire::Conditions::Sick& sick = *conditions.add_sick_applications();
    sick.set_service(finding.service);
    sick.set_endpoint(finding.application.to_string());
    sick.set_barred(finding.barred);
    if (finding.barred) barred.insert(finding.application);
  }
  limbo_.on_barring(barred, [this] {
    proxy::WeakPermits permits = desk_.permits();
    permits.insert(health_->permits().begin(), health_->permits().end());
    return permits;
  });
  crew_.set_conditions(conditions);
  for (const Endpoint& application : limbo_.backlogged()) crew_.tell_of_backlog(application);
  desk_.tick(now, reaches_most_gateways(node_));
  detours_.tick(now);

  const bool shut =
      std::ranges::count(healthy, true) == 0 || has_reached(Drain::Stage::shutting) || !crew_.has_room();
  const bool withdrawn = shut || is_leaving || !desk_.can_claim();
  // Guests use its share while it waits for its own clients, and are no reason to wait.
  const bool stays = !drain_ || (!has_reached(Drain::Stage::shutting) && crew_.connections() > 0);
  // Connections are not spread quite evenly over the workers, and some rest in their pools.
  const double places = 0.8 * crew_.application_connections() / std::max<size_t>(healthy.size(), 1);
  admission_.set_conditions(
      {.healthy = healthy,
       .places = places,
       .withdrawn = withdrawn,
       .draining = is_leaving,
       .takes_guests = stays && !is_dismissed && desk_.can_claim() && !detours_.is_congested(),
       .lends = !limbo_.doubts_previous_run(),
       .is_exempt = [this](std::uint64_t connection) {
         const auto client = crew_.client_of(connection);
         return client && handlers_.is_protected(*client);
       }});
  flows::Room room = shut ? flows::Room() : admission_.room();
  for (size_t index = 0; index < healthy.size(); ++index) {
    if (!shut && !healthy[index])
      room.closed_services.push_back(stable_hash(node_.config().services[index].name));
  }
  handlers_.on_room(std::move(room));

  if (on_drained_ && has_reached(Drain::Stage::over)) std::exchange(on_drained_, nullptr)();
}

http::Json Front::status() const {
  const auto findings = health_->findings();
  return {
      {"refused_connections", refused_connections_},
      {"refused_lately", last_refusal_ && Clock::now() - *last_refusal_ < kLately},
      {"refused_requests", crew_.counters().unavailable()},
      {"connections", crew_.connections()},
      {"requests_in_flight", desk_.in_flight()},
      {"workers", crew_.pids().size()},
      {"applications", findings.size()},
      {"healthy_applications", std::ranges::count(findings, true, &proxy::HealthChecks::Finding::healthy)},
      {"failed_trials", health_->failed_trials()},
      {"draining", drain_.has_value()},
      {"under_siege", admission_.under_attack()},
      {"bans", bans_}};
}

void Front::collect(node::Metrics& metrics) const {
  metrics.gauge("proxy_connections", "Clients' connections that are open.", crew_.connections());
  metrics.gauge("proxy_connections_max", "The limit on open connections.",
                node_.config().gateway.max_connections);
  metrics.gauge("proxy_requests_in_flight", "Requests that wait for a ruling or an answer.",
                desk_.in_flight());
  metrics.gauge("proxy_workers", "Worker processes.", crew_.pids().size());
  metrics.gauge("proxy_under_siege", "Whether sources that ignore refusals are being refused.",
                admission_.under_attack());
  metrics.counter("proxy_worker_deaths_total", "Workers that ended unasked.", crew_.deaths());
  metrics.counter("proxy_bans_total", "Sources that this gateway has banned.", bans_);
  metrics.counter("proxy_refused_connections_total",
                  "Handshakes that were reset for lack of room, or for a ban.", refused_connections_);
  metrics.counter("proxy_no_room_total", "Handshakes that were reset because the gateway was full.",
                  refused_for_room_);
  for (const wire::Service& service : crew_.setup().services()) {
    if (const auto expiry = expiry_of(service)) {
      metrics.gauge("proxy_certificate_expiry_timestamp_seconds", "When the certificate in use expires.",
                    static_cast<double>(*expiry), {{"service", service.name()}});
    }
  }
  for (const auto& finding : health_->findings()) {
    metrics.gauge("proxy_application_healthy", "Whether an application passes its health check.",
                  finding.healthy,
                  {{"service", finding.service}, {"application", finding.application.to_string()}});
    if (!finding.trial) continue;
    metrics.gauge("proxy_application_reusable",
                  "Whether an application passed its last trial for reusing connections.",
                  finding.trial == proxy::TrialResult::passed,
                  {{"service", finding.service},
                   {"application", finding.application.to_string()},
                   {"result", std::string(to_string(*finding.trial))}});
  }
  proxy::Counters counters = crew_.counters();
  metrics.counter("proxy_replays_total", "Repeats that got a stored answer.", counters.replays());
  metrics.counter("proxy_masked_answers_total", "Answers in which an address was hidden.", counters.masked());
  for (int status_class = 2; status_class <= 5; ++status_class) {
    metrics.counter("proxy_answers_total", "Answers of the applications.", counters.answers(status_class),
                    {{"status", fmt::format("{}xx", status_class)}});
  }
  for (size_t i = 0; i < proxy::kRefusalCount; ++i) {
    const auto refusal = static_cast<proxy::Refusal>(i);
    metrics.counter("proxy_refusals_total", "Answers that the gateway gave itself.",
                    counters.refusals(refusal), {{"reason", std::string(to_string(refusal))}});
  }
  for (size_t i = 0; i < proxy::kEndingCount; ++i) {
    const auto ending = static_cast<proxy::Ending>(i);
    metrics.counter("proxy_ended_connections_total", "Connections that have ended.", counters.endings(ending),
                    {{"reason", std::string(to_string(ending))}});
  }
}

}  // namespace seawall::gateway
