#include "steering/site/site_end.hpp"

#include <spdlog/spdlog.h>

#include <boost/asio/post.hpp>

#include "base/error.hpp"
#include "steering/site/load_report.hpp"
#include "steering/site/sflow.hpp"

namespace seawall::steering {
namespace {

constexpr Duration kWaitForOrders = 2s;
constexpr Duration kRefusalShown = 3s;   // A leader repeats refused orders every second.
constexpr size_t kSampledClients = 150;  // So that a report fits one datagram.

bool is_drained(const wire::Orders& orders, const config::MeshConfig& config) {
  return orders.drained() &&
         std::ranges::count(config.gateways(), orders.awaited_gateway(), &config::Gateway::name) == 0;
}

/// While the site is not drained.
Lever lever_for(const wire::Orders& orders, const std::string& neighbour) {
  for (const auto* levers : {&orders.levers(), &orders.kept()}) {
    if (const auto found = levers->find(neighbour); found != levers->end())
      return static_cast<Lever>(found->second);
  }
  return Lever::announce;
}

bool lacks_commands(const wire::Orders& orders, const wire::Orders& heard) {
  return std::ranges::any_of(stamps_of(heard), [&, stamps = stamps_of(orders)](const auto& entry) {
    const auto& [subject, stamp] = entry;
    return (subject == kDrain || orders.levers().contains(subject)) && stamp_of(stamps, subject) < stamp;
  });
}

std::pair<std::uint64_t, std::uint64_t> rank_of(const wire::Orders& orders) {
  return {orders.founded_ms(), orders.term()};
}

std::uint64_t owner_of(const node::Node& node) {
  return node.authority() ^ node.self().id.value;
}

std::optional<wire::Orders> decode_orders(ByteView payload) {
  auto orders = mesh::decode<wire::Orders>(payload);
  const auto is_known = [](const auto& entry) { return entry.second < kLeverCount; };
  const bool good = orders && orders->format() == kWireFormat &&
                    std::all_of(orders->levers().begin(), orders->levers().end(), is_known) &&
                    std::all_of(orders->kept().begin(), orders->kept().end(), is_known);
  return good ? orders : std::nullopt;
}

}  // namespace

SiteEnd::SiteEnd(node::Node& node, Hooks hooks, announce::Announcements inherited)
    : node_(node),
      hooks_(std::move(hooks)),
      orders_file_(node.directories().state / "steering-orders"),
      inherited_(std::move(inherited)),
      meter_(self()),
      loads_(self().neighbours.size()),
      random_(secret_number()),
      ticker_(node.loop(), 1s, [this](Instant now) { measure(now); }) {
  load_orders();
  listen_for_sflow();
  node.mesh().on_receive(mesh::Topic::plan, std::bind_front(&SiteEnd::take_orders, this));
  node.mesh().on_session([this](const mesh::Peer& peer) {
    if (peer.role == config::Role::controller && hooks_.is_on_duty())
      send_report(node_.mesh(), peer.id, report());
  });
  node.on_reload([this] {
    meter_ = LoadMeter(self());
    loads_.assign(self().neighbours.size(), {});
    sampled_.clear();
    listen_for_sflow();
    obey();
  });
  publish();
}

SiteEnd::~SiteEnd() {
  saver_.join();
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
  return confirmed_ || !inherited_.empty() || now - started_ > kWaitForOrders;
}

void SiteEnd::load_orders() {
  try {
    if (!std::filesystem::exists(orders_file_)) return;
    auto stored = decode_orders(as_bytes(read_file(orders_file_)));
    if (!stored) throw Error("it is damaged, or of another format");
    if (stored->has_owner() && stored->owner() != owner_of(node_)) throw Error("it is another site's");
    orders_ = std::move(*stored);
  } catch (const std::exception& error) {
    return spdlog::warn("ignoring {}: {}", orders_file_.string(), error.what());
  }
  obey();
}

void SiteEnd::take_orders(const mesh::Peer& from, ByteView payload) {
  auto orders = decode_orders(payload);
  if (from.role != config::Role::controller || !orders) return;
  if (orders->founded_ms() < orders_.founded_ms()) refusing_until_ = Clock::now() + kRefusalShown;
  if (rank_of(*orders) < rank_of(orders_)) return;
  if (rank_of(*orders) > rank_of(orders_)) {
    orders_.set_format(kWireFormat);
    orders_.set_founded_ms(orders->founded_ms());
    orders_.set_term(orders->term());
    save_orders();
  }
  const bool changed = !same_orders(*orders, orders_);
  if (orders->generation() < orders_.generation() + changed) return;
  if (orders->names_every_link() && lacks_commands(*orders, orders_)) return;  // 0.2.0 stamps none
  const bool is_news = orders->generation() > orders_.generation();
  for (const config::Neighbour& neighbour : self().neighbours) {
    if (orders->names_every_link() && !orders->levers().contains(neighbour.name))
      (*orders->mutable_kept())[neighbour.name] =
          static_cast<std::uint32_t>(lever_for(orders_, neighbour.name));
  }
  orders_ = std::move(*orders);
  confirmed_ = true;
  inherited_.clear();
  obey();
  if (changed) spdlog::info("steering: obeying orders {}", orders_.generation());
  if (is_news) save_orders();
}

void SiteEnd::save_orders() {
  orders_.set_owner(owner_of(node_));
  asio::post(saver_, [file = orders_file_, bytes = orders_.SerializeAsString()] {
    try {
      write_file(file, bytes);
    } catch (const std::exception& error) {
      spdlog::warn("steering: {}; after a restart this site will need the leader to repeat its orders",
                   error.what());
    }
  });
}

void SiteEnd::obey() {
  announce::Announcements announcements = inherited_;
  const bool drained = is_drained(orders_, node_.config());
  for (const config::Neighbour& neighbour : self().neighbours) {
    const Lever lever = drained ? Lever::withdraw : lever_for(orders_, neighbour.name);
    announcements.try_emplace(neighbour.name,
                              lever == Lever::withdraw
                                  ? announce::Announcement{.announced = false}
                                  : announce::Announcement{.prepends = static_cast<std::uint8_t>(lever)});
  }
  hooks_.announce(std::move(announcements));
  std::set<config::NodeId> common;
  for (const std::uint32_t gateway : orders_.common_gateways()) common.insert({gateway});
  hooks_.prefer_gateways(std::move(common));
}

void SiteEnd::listen_for_sflow() {
  sflow_watch_.reset();
  sflow_socket_.reset();
  try {
    const bool is_all_v4 =
        std::ranges::all_of(self().neighbours, &IpAddress::is_v4, &config::Neighbour::address);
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
  const auto neighbour = std::ranges::find(neighbours, from.address, &config::Neighbour::address);
  if (neighbour == neighbours.end()) return;
  for (const Sent& port : parse_sflow(datagram)) {
    meter_.on_neighbour_counters(neighbour - neighbours.begin(), port, Clock::now());
  }
}

void SiteEnd::measure(Instant now) {
  if (!hooks_.is_on_duty()) return;
  std::vector<Received> totals = hooks_.received();
  totals.resize(loads_.size());
  loads_ = meter_.measure(totals, now);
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
  wire::Report report = report_loads(self(), loads_);
  const std::vector<bool> usable = hooks_.usable();
  for (size_t index = 0; index < std::min(loads_.size(), usable.size()); ++index)
    report.mutable_links(static_cast<int>(index))->set_usable(usable[index]);
  for (const auto& [client, link] : sampled_)
    report.mutable_links(static_cast<int>(link))->add_clients(pack_client(client));
  report.set_arrivals_per_client(static_cast<float>(arrivals_) /
                                 static_cast<float>(std::max<size_t>(1, sampled_.size())));
  *report.mutable_orders() = orders_;
  report.set_confirmed(confirmed_);
  for (const config::Gateway* gateway : node_.config().gateways()) report.add_gateways(gateway->id.value);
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
                       {"lever", to_string(lever_for(orders_, name))},
                       {"offered_gbps", loads_[index].bits_per_s / 1e9},
                       {"offered_mpps", loads_[index].packets_per_s / 1e6},
                       {"sflow", meter_.hears(index, Clock::now())}});
    }
    return http::Json{{"generation", orders_.generation()}, {"links", links}};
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
