#include "steering/site/site_end.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "steering/site/sflow.hpp"

namespace seawall::steering {
namespace {

constexpr Duration kWaitForOrders = 2s;
constexpr size_t kSampledClients = 150;  // So that a report fits one datagram.

ExportAction action_for(const wire::Orders& orders, const std::string& neighbour) {
  const auto found = orders.actions().find(neighbour);
  return found == orders.actions().end() ? ExportAction::announce : static_cast<ExportAction>(found->second);
}

constexpr std::uint32_t kStoredFormat = 1;

bool is_sound(const wire::Orders& orders) {
  const auto is_known = [](const auto& entry) { return entry.second < kActionCount; };
  return std::all_of(orders.actions().begin(), orders.actions().end(), is_known);
}

std::optional<wire::Orders> decode_orders(ByteView payload) {
  auto orders = mesh::decode<wire::Orders>(payload);
  return orders && is_sound(*orders) ? orders : std::nullopt;
}

}  // namespace

SiteEnd::SiteEnd(node::Node& node, Hooks hooks)
    : node_(node),
      hooks_(std::move(hooks)),
      orders_file_(node.directories().state / "steering-orders"),
      machines_in_service_(site().machines.size()),
      meter_(site()),
      loads_(self().neighbours.size()),
      random_(secret_number()),
      ticker_(node.loop(), 1s, [this](Instant now) { tick(now); }) {
  load_orders();
  listen_for_sflow();
  node.mesh().on_receive(mesh::Topic::plan, std::bind_front(&SiteEnd::take_leaders_orders, this));
  node.mesh().on_receive(mesh::Topic::siblings, std::bind_front(&SiteEnd::take_siblings, this));
  node.mesh().on_session([this](const mesh::Peer& peer) {
    if (peer.role == config::Role::controller)
      send_latest(node_.mesh(), peer.id, mesh::Topic::load, report().SerializeAsString());
    if (peer.role == config::Role::gateway) tell_siblings(peer.id);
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
  return confirmed_ || (knows_siblings && now - started_ > kWaitForOrders);
}

void SiteEnd::load_orders() {
  if (!std::filesystem::exists(orders_file_)) return;
  if (auto stored = decode_orders(as_bytes(read_file(orders_file_)));
      stored && stored->format() == kStoredFormat) {
    orders_ = std::move(*stored);
    obey();
  } else {
    spdlog::warn("ignoring {}, which is damaged or of another format", orders_file_.string());
  }
}

void SiteEnd::take_leaders_orders(const mesh::Peer& from, ByteView payload) {
  auto orders = decode_orders(payload);
  if (from.role != config::Role::controller || !orders) return;
  announce::FiltersByNeighbour filters;
  for (const auto& [neighbour, filter] : orders->filters()) filters[neighbour] = unpack_filter(filter);
  orders->clear_filters();
  if (!take_orders(std::move(*orders))) return;
  confirmed_ = true;
  filters_.take(std::move(filters), orders_.generation(), Clock::now());
  hooks_.filter(filters_.at(Clock::now()));
}

void SiteEnd::take_siblings(const mesh::Peer& from, ByteView payload) {
  auto answer = mesh::decode<wire::Siblings>(payload);
  if (from.role != config::Role::gateway || !answer || site().machines.size() == 1) return;
  const Instant now = Clock::now();
  siblings_.on_answer(from.id, std::move(*answer), now);
  const wire::Orders* agreed = siblings_.agreed_orders(node_.config().gateways().size(), now);
  if (agreed != nullptr && is_sound(*agreed) && agreed->generation() > orders_.generation())
    take_orders(*agreed);
}

bool SiteEnd::take_orders(wire::Orders orders) {
  const bool changed = !same_actions(orders, orders_);
  if (orders.generation() < orders_.generation() + changed) return false;
  const bool is_news = orders.generation() > orders_.generation();
  orders_ = std::move(orders);
  obey();
  if (changed) spdlog::info("steering: obeying orders {}", orders_.generation());
  try {
    orders_.set_format(kStoredFormat);
    if (is_news) write_file(orders_file_, orders_.SerializeAsString());
  } catch (const Error& error) {
    spdlog::warn("steering: {}; after a restart this site will need the leader to repeat its orders",
                 error.what());
  }
  return true;
}

bool SiteEnd::is_drained() const {
  return std::ranges::count(orders_.drained_machines(), self().name) > 0;
}

void SiteEnd::obey() {
  announce::Announcements announcements;
  for (const auto& [neighbour, action] : orders_.actions()) {
    const bool withdrawn = static_cast<ExportAction>(action) == ExportAction::withdraw;
    announcements[neighbour] = {.announced = !withdrawn,
                                .prepends = static_cast<std::uint8_t>(withdrawn ? 0 : action)};
  }
  if (is_drained()) {
    for (const config::Neighbour& neighbour : self().neighbours)
      announcements[neighbour.name] = {.announced = false};
  }
  hooks_.announce(std::move(announcements));
}

void SiteEnd::tell_siblings(config::NodeId gateway) {
  if (site().machines.size() == 1) return;
  const std::vector<bool> usable = hooks_.usable();
  wire::Standing standing;
  *standing.mutable_orders() = orders_;
  standing.set_in_service(!is_drained() &&
                          (!hooks_.is_counting() || std::count(usable.begin(), usable.end(), true) > 0));
  send_latest(node_.mesh(), gateway, mesh::Topic::siblings, standing.SerializeAsString());
}

void SiteEnd::tick(Instant now) {
  for (const mesh::Peer& gateway : node_.mesh().peers(config::Role::gateway)) tell_siblings(gateway.id);
  machines_in_service_ = siblings_.machines_in_service(site().machines.size(), now);
  meter_.share_with(machines_in_service_);
  hooks_.share(machines_in_service_);
  hooks_.filter(filters_.at(now));
  if (hooks_.is_counting()) measure(now);
}

void SiteEnd::listen_for_sflow() {
  sflow_watch_.reset();
  sflow_socket_.reset();
  try {
    sflow_socket_.emplace(Endpoint{IpAddress(), node_.config().steering.sflow_port});
    sflow_watch_.emplace(node_.loop(), sflow_socket_->fd(),
                         [this] { sflow_socket_->receive(std::bind_front(&SiteEnd::take_sflow, this)); });
  } catch (const Error& error) {
    spdlog::warn("steering: {}; the load behind a full link will be guessed", error.what());
  }
}

void SiteEnd::take_sflow(const Endpoint& from, ByteView datagram) {
  const std::vector<config::Neighbour>& neighbours = self().neighbours;
  const auto neighbour = std::ranges::find(neighbours, from.address, &config::Neighbour::address);
  if (neighbour == neighbours.end()) return;
  for (const Sent& port : parse_sflow(datagram)) {
    meter_.on_neighbour_counters(neighbour - neighbours.begin(), port, Clock::now());
  }
}

void SiteEnd::measure(Instant now) {
  std::vector<Received> totals = hooks_.received();
  totals.resize(loads_.size());
  loads_ = meter_.measure(totals, now);
  const std::string latest = report().SerializeAsString();
  for (const mesh::Peer& controller : node_.mesh().peers(config::Role::controller))
    send_latest(node_.mesh(), controller.id, mesh::Topic::load, latest);
  sampled_.clear();
  arrivals_ = 0;
}

wire::Report SiteEnd::report() const {
  wire::Report report;
  const std::vector<bool> usable = hooks_.usable();
  for (size_t index = 0; index < loads_.size(); ++index) {
    wire::Report::Link& link = *report.add_links();
    link.set_neighbour(self().neighbours[index].name);
    link.set_bits_per_s(static_cast<float>(loads_[index].bits_per_s));
    link.set_packets_per_s(static_cast<float>(loads_[index].packets_per_s));
    link.set_junk_bits_per_s(static_cast<float>(loads_[index].junk_bits_per_s));
    link.set_junk_packets_per_s(static_cast<float>(loads_[index].junk_packets_per_s));
    link.set_clipped(loads_[index].clipped);
    link.set_usable(index < usable.size() && usable[index]);
  }
  for (const auto& [client, link] : sampled_)
    report.mutable_links(static_cast<int>(link))->add_clients(pack_client(client));
  report.set_arrivals_per_client(static_cast<float>(arrivals_) /
                                 static_cast<float>(std::max<size_t>(1, sampled_.size())));
  *report.mutable_orders() = orders_;
  report.set_confirmed(confirmed_ && !filters_.need_repeating(orders_.generation(), Clock::now()));
  return report;
}

void SiteEnd::publish() {
  node_.add_status("steering", [this] {
    http::Json links = http::Json::array();
    for (size_t index = 0; index < loads_.size(); ++index) {
      const std::string& name = self().neighbours[index].name;
      links.push_back({{"neighbour", name},
                       {"lever", to_string(action_for(orders_, name))},
                       {"offered_gbps", loads_[index].bits_per_s / 1e9},
                       {"offered_mpps", loads_[index].packets_per_s / 1e6},
                       {"sflow", meter_.hears(index, Clock::now())}});
    }
    return http::Json{{"generation", orders_.generation()},
                      {"drained", is_drained()},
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
