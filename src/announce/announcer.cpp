#include "announce/announcer.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "announce/bird_config.hpp"
#include "announce/channel.hpp"
#include "announce/keeper.pb.h"
#include "base/error.hpp"
#include "base/process.hpp"

namespace seawall::announce {
namespace {

/// The kernel takes no message that is longer than the socket's buffer. This is several times the longest.
constexpr int kOrderBufferBytes = 2 << 20;

Session describe(const config::Neighbour& neighbour, Families announced, Families unserved,
                 const wire::Report& report) {
  Session session{.neighbour = neighbour.name};
  Families carried = 0;
  for (const Protocol& wanted : protocols_for(neighbour, announced)) {
    const auto found = std::ranges::find(report.protocols(), wanted.name, &wire::Report::Protocol::name);
    if (found == report.protocols().end()) continue;
    if (found->established()) carried |= wanted.families & ~found->lacking();
    session.exporting |= found->exporting();
    session.flow_rules += found->flow_rules();
    if (session.detail != found->detail())
      session.detail += (session.detail.empty() ? "" : "; over IPv6: ") + found->detail();
  }
  session.established = carried != 0;
  if (session.established) session.lacking = announced & (~carried | unserved);
  if ((carried & unserved) != 0)
    session.detail += fmt::format("; the filter serves no {}", name_of_family(unserved));
  session.detail += report.error();
  return session;
}

}  // namespace

class Announcer::Parts {
 public:
  Parts(Loop& loop, const config::MeshConfig& config, Options options, Legacy legacy)
      : wanted(std::move(legacy.wanted)),
        filters(std::move(legacy.filters)),
        farewells(std::move(legacy.farewells)),
        knows_sessions(!legacy.keeper),
        loop_(loop),
        config_(config),
        options_(std::move(options)),
        inherited_(legacy.keeper),
        channel_(std::move(legacy.keeper)),
        retry_(loop, [this](Instant) { send_order(); }) {
    reconfigure();
  }

  ~Parts() {
    watch_.reset();
    channel_.reset();
    if (keeper_) keeper_->wait();
  }

  void reconfigure() {
    list_sessions();
    read_passwords();
    send_configs();
  }

  void send_configs() {
    configs_due_ = true;
    send_order();
  }

  void hold_until(Instant deadline) {
    if (deadline == deadline_ && !inherited_) return;
    inherited_ = false;
    deadline_ = deadline;
    send_order();
  }

  [[nodiscard]] bool withdrawn() const {
    return withdrawn_after_ && (inherited_ || *withdrawn_after_ == deadline_);
  }

  UniqueFd hand_over(Duration grace) {
    if (const Instant now = Clock::now(); now < deadline_) hold_until(now + grace);
    watch_.reset();
    retry_.cancel();
    if (keeper_) keeper_->detach();
    keeper_.reset();
    return std::move(channel_);
  }

  Announcements wanted;
  std::set<std::string> barred;
  FiltersByNeighbour filters;
  Farewells farewells;
  Abilities abilities;
  bool leaving = false;
  bool is_order_stuck = false;
  bool knows_sessions;
  std::vector<std::string> password_needs;
  std::vector<Session> sessions;
  std::vector<std::function<void()>> handlers;

 private:
  [[nodiscard]] const config::Machine& site() const { return *config_.find_machine(options_.site); }

  [[nodiscard]] Announcements silence() const {
    Announcements silent;
    for (const auto& neighbour : site().neighbours) silent[neighbour.name].announced = false;
    return silent;
  }

  void list_sessions() {
    const std::vector<Session> before = std::exchange(sessions, {});
    for (const auto& neighbour : site().neighbours) {
      const auto known = std::ranges::find(before, neighbour.name, &Session::neighbour);
      sessions.push_back(known != before.end() ? *known : Session{.neighbour = neighbour.name});
    }
  }

  void read_passwords() {
    passwords_.clear();
    password_needs.clear();
    for (const auto& neighbour : site().neighbours) {
      try {
        if (neighbour.bgp.password_file)
          passwords_[neighbour.name] = read_password(*neighbour.bgp.password_file);
      } catch (const Error& error) {
        spdlog::error("the BGP session with {} stays down: {}", neighbour.name, error.what());
        password_needs.push_back(fmt::format("the password for {}, and then a reload", neighbour.name));
      }
    }
  }

  void start_keeper() {
    std::tie(keeper_, channel_) =
        start_with_channel({.arguments = {options_.program, "keep-bgp", "--runtime", options_.runtime},
                            .parent_death_signal = 0});
    inherited_ = false;
    configs_due_ = true;
  }

  void send_order() {
    if (!channel_) start_keeper();
    if (!watch_) {
      ::setsockopt(channel_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kOrderBufferBytes, sizeof kOrderBufferBytes);
      watch_.emplace(loop_, channel_.get(), [this] { take_reports(); });
    }
    if (inherited_) return;
    wire::Order order;
    order.set_hold_until_ns(deadline_.time_since_epoch().count());
    const Instant now = Clock::now();
    Announcements softened = farewells.soften(site(), leaving ? silence() : wanted, now < deadline_, now);
    for (const std::string& neighbour : barred) softened[neighbour] = {.announced = false};
    configs_due_ |= std::exchange(announced_, softened) != softened;
    if (configs_due_) {
      order.set_announcing_config(bird_config(config_, site(), passwords_, announced_,
                                              leaving ? FiltersByNeighbour{} : filters, abilities));
      order.set_silent_config(bird_config(config_, site(), passwords_, silence()));
    }
    if (const auto end = farewells.next_end()) retry_.set_no_later_than(*end);
    is_order_stuck = !send_on(channel_.get(), order);
    if (is_order_stuck) return retry_.set_no_later_than(now + 50ms);
    configs_due_ = false;
  }

  void take_reports() {
    wire::Report report;
    Received received;
    while ((received = receive_on(channel_.get(), report)) == Received::message) {
      take_next_hops(report);
      take(report);
    }
    if (received == Received::nothing) return;
    spdlog::error("the keeper of the BGP sessions has gone; starting another");
    watch_.reset();
    channel_.reset();
    keeper_.reset();
    take({});
    retry_.set(Clock::now() + 1s);
  }

  void take_next_hops(const wire::Report& report) {
    std::multimap<std::string, IpAddress> next_hops;
    for (const wire::Report::Protocol& protocol : report.protocols()) {
      for (const std::string& text : protocol.next_hops()) {
        if (const auto address = IpAddress::parse(text)) next_hops.emplace(protocol.name(), *address);
      }
    }
    if (std::exchange(abilities.next_hops, next_hops) != next_hops) send_configs();
  }

  void take(const wire::Report& report) {
    knows_sessions = true;
    withdrawn_after_.reset();
    if (report.has_withdrawn_after_ns()) {
      withdrawn_after_ = Instant(std::chrono::nanoseconds(report.withdrawn_after_ns()));
    }
    for (size_t i = 0; i < sessions.size(); ++i) {
      const Session now =
          describe(site().neighbours[i], families_of(config_.prefixes), abilities.unserved, report);
      const Session before = std::exchange(sessions[i], now);
      if (before.established != now.established)
        spdlog::info("the BGP session with {} is {}", now.neighbour, now.established ? "up" : "down");
      if (before.lacking != now.lacking && now.established) {
        spdlog::info("{} hears of {}", now.neighbour,
                     now.lacking == 0 ? "both families"
                                      : fmt::format("no {}: {}", name_of_family(now.lacking), now.detail));
      }
    }
    for (const auto& handler : handlers) handler();
  }

  Loop& loop_;
  const config::MeshConfig& config_;
  Options options_;
  Passwords passwords_;
  Announcements announced_;
  bool inherited_;
  bool configs_due_ = false;
  Instant deadline_;
  std::optional<Instant> withdrawn_after_;
  std::optional<Process> keeper_;
  UniqueFd channel_;
  std::optional<ReadWatch> watch_;
  Timer retry_;
};

Announcer::Announcer(Loop& loop, const config::MeshConfig& config, Options options, Legacy legacy)
    : parts_(std::make_unique<Parts>(loop, config, std::move(options), std::move(legacy))) {}

Announcer::~Announcer() = default;

void Announcer::set(Announcements wanted) {
  if (wanted == parts_->wanted) return;
  parts_->wanted = std::move(wanted);
  parts_->send_configs();
}

const Announcements& Announcer::wanted() const {
  return parts_->wanted;
}

void Announcer::bar(std::set<std::string> neighbours) {
  if (neighbours == parts_->barred) return;
  parts_->barred = std::move(neighbours);
  parts_->send_configs();
}

void Announcer::set_filters(FiltersByNeighbour filters) {
  if (filters == parts_->filters) return;
  parts_->filters = std::move(filters);
  parts_->send_configs();
}

const FiltersByNeighbour& Announcer::filters() const {
  return parts_->filters;
}

void Announcer::leave() {
  parts_->leaving = true;
  parts_->send_configs();
}

void Announcer::hold_until(Instant deadline) {
  parts_->hold_until(deadline);
}

bool Announcer::withdrawn() const {
  return parts_->withdrawn();
}

const std::vector<Session>& Announcer::sessions() const {
  return parts_->sessions;
}

std::vector<bool> Announcer::usable() const {
  std::vector<bool> usable;
  for (const Session& session : parts_->sessions)
    usable.push_back(session.established && !parts_->leaving && !parts_->barred.contains(session.neighbour));
  return usable;
}

bool Announcer::knows_sessions() const {
  return parts_->knows_sessions;
}

std::vector<std::string> Announcer::needs() const {
  std::vector<std::string> needs = parts_->password_needs;
  if (std::ranges::none_of(parts_->sessions, &Session::established)) needs.emplace_back("a BGP session");
  if (parts_->is_order_stuck) needs.emplace_back("a keeper of its BGP sessions that takes orders");
  return needs;
}

void Announcer::on_change(std::function<void()> handler) {
  parts_->handlers.push_back(std::move(handler));
}

void Announcer::reconfigure(Families unserved) {
  parts_->abilities.unserved = unserved;
  parts_->reconfigure();
}

Announcer::Legacy Announcer::hand_over(Duration grace) {
  return {parts_->hand_over(grace), parts_->wanted, parts_->filters, parts_->farewells};
}

}  // namespace seawall::announce
