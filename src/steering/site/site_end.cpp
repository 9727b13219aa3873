#include "steering/site/site_end.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "steering/renames.hpp"
#include "steering/site/load_report.hpp"
#include "steering/site/sflow.hpp"

namespace seawall::steering {
namespace {

constexpr std::uint32_t kStoredFormat = 1;
constexpr Duration kWaitForOrders = 2s;
constexpr Duration kQuestionPeriod = 200ms;
constexpr int kMostQuestions = 10;  // A leader of 0.5.0 answers none.
/// Less than a starting site waits for the gateways' flows.
constexpr Duration kTimeToMeet = 2s;
constexpr Duration kLongAbsence = 3s;
constexpr Duration kWaitAfterAbsence = 1s;
constexpr Duration kRefusalShown = 3s;   // A leader repeats refused orders every second.
constexpr size_t kSampledClients = 150;  // So that a report fits one datagram.

/// A renamed neighbour goes by its old name until the leader knows the new one.
std::string name_in(const wire::Orders& orders, const config::Neighbour& neighbour) {
  const auto found = orders.neighbours().find(ends_of(neighbour));
  return found == orders.neighbours().end() ? neighbour.name : found->second;
}

/// While the site is not drained.
ExportAction action_for(const wire::Orders& orders, const config::Neighbour& neighbour) {
  for (const auto* actions : {&orders.actions(), &orders.kept()}) {
    if (const auto found = actions->find(name_in(orders, neighbour)); found != actions->end())
      return static_cast<ExportAction>(found->second);
  }
  return ExportAction::announce;
}

bool lacks_commands(const wire::Orders& orders, const wire::Orders& heard, const std::string& machine) {
  if (!are_for(heard, orders.site())) return false;
  return std::ranges::any_of(stamps_of(heard), [&, stamps = stamps_of(orders)](const auto& entry) {
    const auto& [subject, stamp] = entry;
    return (subject == kDrain || subject == drain_of(machine) || orders.actions().contains(subject) ||
            (subject == kPlan && orders.has_mode())) &&
           stamp_of(stamps, subject) < stamp;
  });
}

/// Of all the leaders that the holder of these orders has heard.
LeaderRank latest_rank(const wire::Orders& held) {
  return std::max(rank_of(held), {held.heard_founded_ms(), held.heard_term()});
}

/// Without what their holder has added.
wire::Orders as_given(wire::Orders held) {
  held.clear_format();
  held.clear_owner();
  held.clear_kept();
  held.clear_neighbours();
  held.clear_heard_term();
  held.clear_first_term();
  held.clear_heard_founded_ms();
  return held;
}

std::uint64_t owner_of(const node::Node& node) {
  return node.authority() ^ node.self().id.value;
}

bool is_sound(const wire::Orders& orders) {
  const auto is_known = [](const auto& entry) { return entry.second < kActionCount; };
  return std::all_of(orders.actions().begin(), orders.actions().end(), is_known) &&
         std::all_of(orders.kept().begin(), orders.kept().end(), is_known);
}

std::optional<wire::Orders> decode_orders(ByteView payload) {
  auto orders = mesh::decode<wire::Orders>(payload);
  return orders && is_sound(*orders) ? orders : std::nullopt;
}

}  // namespace

SiteEnd::SiteEnd(node::Node& node, Hooks hooks, announce::Announcements inherited,
                 announce::FiltersByNeighbour filters)
    : node_(node),
      hooks_(std::move(hooks)),
      orders_file_(node.loop(), node.directories().state / "steering-orders"),
      inherited_(std::move(inherited)),
      is_successor_(!inherited_.empty()),
      needs_answer_(!is_successor_),
      machines_in_service_(site().machines.size()),
      meter_(site()),
      loads_(self().neighbours.size()),
      random_(secret_number()),
      ticker_(node.loop(), 1s, [this](Instant now) { tick(now); }) {
  filters_.take(std::move(filters), 0, Clock::now());
  load_orders();
  listen_for_sflow();
  node.mesh().on_receive(mesh::Topic::plan, std::bind_front(&SiteEnd::take_leaders_orders, this));
  node.mesh().on_receive(mesh::Topic::siblings, std::bind_front(&SiteEnd::take_siblings, this));
  node.mesh().on_session([this](const mesh::Peer& peer) {
    if (peer.role == config::Role::controller && hooks_.is_on_duty())
      send_report(node_.mesh(), peer.id, report());
    if (peer.role != config::Role::gateway) return;
    tell_siblings(peer.id);
    if (met_.insert(peer.id).second && !orders_.awaited_gateway().empty()) obey();
  });
  node.on_reload([this] {
    meter_ = LoadMeter(site());
    loads_.assign(self().neighbours.size(), {});
    sampled_.clear();
    listen_for_sflow();
    obey();
  });
  publish();
}

SiteEnd::~SiteEnd() {
  orders_file_.finish();
}

void SiteEnd::on_arrival(const IpAddress& client, size_t link) {
  if (link >= loads_.size()) return;
  ++arrivals_;
  if (sampled_.size() < kSampledClients) {
    sampled_.emplace_back(client, link);
  } else if (const size_t slot = random_.below(arrivals_); slot < kSampledClients) {
    sampled_[slot] = {client, link};
  }
}

bool SiteEnd::has_orders(Instant now) const {
  const bool knows_siblings = site().machines.size() == 1 ||
                              siblings_.agreed_orders(node_.config().gateways().size(), now) != nullptr;
  return confirmed_ || is_successor_ || (knows_siblings && now - started_ > kWaitForOrders);
}

// Orders that come unasked, as a new leader's do, may be from before it knew what this site lacks.
bool SiteEnd::awaits_answer(Instant now) {
  if (!needs_answer_ || now < next_question_) return needs_answer_;
  if (questions_asked_ == 0) question_ = secret_number() | 1;
  next_question_ = now + kQuestionPeriod;
  needs_answer_ = ++questions_asked_ <= kMostQuestions;
  send_reports();
  return needs_answer_;
}

bool SiteEnd::may_announce(bool is_announcing, Instant now) {
  needs_answer_ &= !is_announcing;
  if (awaits_answer(now)) return false;
  if (!is_announcing && in_touch_at_ && now - *in_touch_at_ >= kLongAbsence) {
    if (now - asked_at_ >= kLongAbsence) {
      asked_at_ = now;
      confirmed_ = false;  // A leader answers that with its orders.
      send_reports();
    }
    if (now - asked_at_ < kWaitAfterAbsence) return false;
  }
  in_touch_at_ = now;
  return true;
}

void SiteEnd::load_orders() {
  try {
    if (!std::filesystem::exists(orders_file_.path())) return;
    auto stored = decode_orders(as_bytes(read_file(orders_file_.path())));
    if (!stored || stored->format() != kStoredFormat) throw Error("it is damaged, or of another format");
    if (stored->has_owner() && stored->owner() != owner_of(node_)) throw Error("it is another site's");
    orders_ = std::move(*stored);
  } catch (const std::exception& error) {
    return spdlog::warn("ignoring {}: {}", orders_file_.path().string(), error.what());
  }
  obey();
}

void SiteEnd::take_leaders_orders(const mesh::Peer& from, ByteView payload) {
  auto orders = decode_orders(payload);
  if (from.role != config::Role::controller || !orders) return;
  if (orders->founded_ms() < latest_rank(orders_).first) refusing_until_ = Clock::now() + kRefusalShown;
  if (rank_of(*orders) > latest_rank(orders_)) {
    orders_.set_heard_founded_ms(orders->founded_ms());
    orders_.set_heard_term(orders->term());
    save_orders();
  }
  if (orders->generation() < orders_.generation() + !same_orders(*orders, orders_)) return;
  announce::FiltersByNeighbour filters;
  for (const auto& [neighbour, filter] : orders->filters()) filters[neighbour] = unpack_filter(filter);
  const bool is_answer = question_ != 0 && orders->answers() == question_;
  orders->clear_answers();
  if (!take_orders(std::move(*orders))) return;
  needs_answer_ &= !is_answer;
  confirmed_ = true;
  in_touch_at_ = Clock::now();
  filters_.take(std::move(filters), orders_.generation(), Clock::now());
  hooks_.filter(filters_.at(Clock::now()));
}

void SiteEnd::take_siblings(const mesh::Peer& from, ByteView payload) {
  auto answer = mesh::decode<wire::Siblings>(payload);
  if (from.role != config::Role::gateway || !answer || site().machines.size() == 1) return;
  const Instant now = Clock::now();
  siblings_.on_answer(from.id, std::move(*answer), now);
  const wire::Orders* agreed = siblings_.agreed_orders(node_.config().gateways().size(), now);
  if (agreed != nullptr && is_sound(*agreed) && are_for(*agreed, site().name) && is_newer(*agreed, orders_) &&
      take_orders(*agreed))
    filters_.outdate();
}

bool SiteEnd::take_orders(wire::Orders orders) {
  if (orders.site().empty()) orders.set_site(site().name);
  if (rank_of(orders) < latest_rank(orders_) || lacks_commands(orders, orders_, self().name)) return false;
  const bool changed = !same_orders(orders, orders_);
  const bool is_news = is_newer(orders, orders_);
  orders.clear_filters();
  orders.set_first_term(orders_.generation() == 0 ? orders.term() : orders_.first_term());
  for (const config::Neighbour& neighbour : self().neighbours) {
    const std::string name =
        orders.actions().contains(neighbour.name) ? neighbour.name : name_in(orders_, neighbour);
    (*orders.mutable_neighbours())[ends_of(neighbour)] = name;
    if (orders.names_every_link() && !orders.actions().contains(name))
      (*orders.mutable_kept())[name] = static_cast<std::uint32_t>(action_for(orders_, neighbour));
  }
  orders_ = std::move(orders);
  inherited_.clear();
  obey();
  if (changed) spdlog::info("steering: obeying orders {}", orders_.generation());
  if (is_news) save_orders();
  return true;
}

void SiteEnd::save_orders() {
  orders_.set_format(kStoredFormat);
  orders_.set_owner(owner_of(node_));
  orders_file_.save(orders_.SerializeAsString());
}

bool SiteEnd::is_site_drained() const {
  const auto awaited = Endpoint::parse(orders_.awaited_endpoint());
  if (awaited && node_.config().find_service(*awaited) == nullptr) return true;
  return orders_.drained() && std::ranges::none_of(node_.config().gateways(), [this](const auto* gateway) {
           return gateway->name == orders_.awaited_gateway() && met_.contains(gateway->id);
         });
}

bool SiteEnd::is_machine_drained() const {
  return std::ranges::count(orders_.drained_machines(), self().name) > 0;
}

void SiteEnd::obey() {
  announce::Announcements announcements = inherited_;
  const bool drained = is_machine_drained() || is_site_drained();
  for (const config::Neighbour& neighbour : self().neighbours) {
    const ExportAction action = drained ? ExportAction::withdraw : action_for(orders_, neighbour);
    announcements.try_emplace(neighbour.name,
                              action == ExportAction::withdraw
                                  ? announce::Announcement{.announced = false}
                                  : announce::Announcement{.prepends = static_cast<std::uint8_t>(action)});
  }
  hooks_.announce(std::move(announcements));
  std::set<config::NodeId> common;
  for (const std::uint32_t gateway : orders_.common_gateways()) common.insert({gateway});
  hooks_.prefer_gateways(std::move(common));
}

void SiteEnd::tell_siblings(config::NodeId gateway) {
  if (site().machines.size() == 1) return;
  const std::vector<bool> usable = hooks_.usable();
  wire::Standing standing;
  *standing.mutable_orders() = as_given(orders_);
  standing.set_in_service(!is_machine_drained() &&
                          (!hooks_.is_on_duty() || std::count(usable.begin(), usable.end(), true) > 0));
  send_latest(node_.mesh(), gateway, mesh::Topic::siblings, standing.SerializeAsString());
}

void SiteEnd::tick(Instant now) {
  for (const mesh::Peer& gateway : node_.mesh().peers(config::Role::gateway)) tell_siblings(gateway.id);
  machines_in_service_ = siblings_.machines_in_service(site().machines.size(), now);
  meter_.share_with(machines_in_service_);
  hooks_.share(machines_in_service_);
  hooks_.filter(filters_.at(now));
  if (hooks_.is_on_duty()) measure(now);
}

void SiteEnd::listen_for_sflow() {
  sflow_watch_.reset();
  sflow_socket_.reset();
  try {
    const bool is_all_v4 = std::ranges::all_of(self().neighbours, [](const config::Neighbour& one) {
      return one.address.is_v4() && !one.second_address;
    });
    sflow_socket_.emplace(
        Endpoint{*IpAddress::parse(is_all_v4 ? "0.0.0.0" : "::"), node_.config().steering.sflow_port});
    sflow_watch_.emplace(node_.loop(), sflow_socket_->fd(),
                         [this] { sflow_socket_->receive(std::bind_front(&SiteEnd::take_sflow, this)); });
  } catch (const Error& error) {
    spdlog::warn("steering: {}; the load behind a full link will be guessed", error.what());
  }
}

void SiteEnd::take_sflow(const Endpoint& from, ByteView datagram) {
  const std::vector<config::Neighbour>& neighbours = self().neighbours;
  const auto neighbour = std::ranges::find_if(neighbours, [&](const config::Neighbour& one) {
    return one.address == from.address || one.second_address == from.address;
  });
  if (neighbour == neighbours.end()) return;
  for (const Sent& port : parse_sflow(datagram)) {
    meter_.on_neighbour_counters(neighbour - neighbours.begin(), port, Clock::now());
  }
}

void SiteEnd::measure(Instant now) {
  std::vector<Received> totals = hooks_.received();
  totals.resize(loads_.size());
  loads_ = meter_.measure(totals, now);
  const double late_share = hooks_.late_share();
  for (LinkLoad& load : loads_) load.late_bits_per_s = late_share * load.clean_bits_per_s;
  send_reports();
}

void SiteEnd::send_reports() {
  if (!hooks_.is_on_duty()) return;
  const wire::Report latest = report();
  for (const mesh::Peer& controller : node_.mesh().peers(config::Role::controller))
    send_report(node_.mesh(), controller.id, latest);
  sampled_.clear();
  arrivals_ = 0;
}

wire::Report SiteEnd::report() const {
  wire::Report report = report_loads(site(), loads_);
  const std::vector<bool> usable = hooks_.usable();
  for (size_t index = 0; index < std::min(loads_.size(), usable.size()); ++index) {
    wire::Report::Link& link = *report.mutable_links(static_cast<int>(index));
    link.set_usable(usable[index]);
    link.set_lacking(hooks_.lacking(index));
  }
  for (const auto& [client, link] : sampled_)
    report.mutable_links(static_cast<int>(link))->add_clients(pack_client(client));
  report.set_arrivals_per_client(static_cast<float>(arrivals_) /
                                 static_cast<float>(std::max<size_t>(1, sampled_.size())));
  *report.mutable_orders() = orders_;
  report.mutable_orders()->clear_neighbours();
  report.set_confirmed(confirmed_ && !filters_.need_repeating(orders_.generation(), Clock::now()));
  for (const config::Gateway* gateway : node_.config().gateways()) {
    report.add_gateways(gateway->id.value);
    if (!met_.contains(gateway->id) && Clock::now() - started_ >= kTimeToMeet)
      report.add_unmet_gateways(gateway->id.value);
  }
  if (needs_answer_) report.set_question(question_);
  for (const Endpoint& endpoint : node_.config().endpoints()) report.add_endpoints(endpoint_digest(endpoint));
  return report;
}

void SiteEnd::publish() {
  node_.add_need("orders from the newest store that it has heard; if that is gone, force the one that leads",
                 [this] { return Clock::now() >= refusing_until_; });
  node_.add_status("steering", [this] {
    http::Json links = http::Json::array();
    for (size_t index = 0; index < loads_.size(); ++index) {
      const std::string& name = self().neighbours[index].name;
      links.push_back({{"neighbour", name},
                       {"lever", to_string(action_for(orders_, self().neighbours[index]))},
                       {"offered_gbps", loads_[index].bits_per_s / 1e9},
                       {"offered_mpps", loads_[index].packets_per_s / 1e6},
                       {"sflow", meter_.hears(index, Clock::now())}});
    }
    return http::Json{{"generation", orders_.generation()},
                      {"drained", is_machine_drained()},
                      {"machines_in_service", machines_in_service_},
                      {"links", links}};
  });
  node_.add_metrics([this](node::Metrics& metrics) {
    for (size_t index = 0; index < loads_.size(); ++index) {
      const node::Metrics::Labels labels{{"neighbour", self().neighbours[index].name}};
      metrics.gauge("link_offered_bytes_per_second", "What the neighbour has for us, with what it discards.",
                    loads_[index].bits_per_s / 8, labels);
      metrics.gauge("link_offered_packets_per_second", "The same in packets.", loads_[index].packets_per_s,
                    labels);
    }
  });
}

}  // namespace seawall::steering
