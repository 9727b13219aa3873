#include "attacks/meter.hpp"

namespace seawall::attacks {
namespace {

constexpr Duration kReportGoodFor = 3s;
/// A connection that a full link has stalled ends within this many seconds.
constexpr size_t kSamplesAfterLoss = 90;
constexpr size_t kMostListed = 100;
/// Fewer failed handshakes a second do a gateway no harm, and are likelier from clients that are set up
/// wrongly.
constexpr double kLeastHandshakeFlood = 100;

/// The filter's verdicts that an attack causes, with their vectors. SYNs are worked out apart.
constexpr std::array<std::pair<const char*, const char*>, 16> kVectorOfVerdict = {{
    {"syn_limit", "syn"},
    {"unknown_flow", "stray_tcp"},
    {"bad_flags", "stray_tcp"},
    {"closed_port", "stray_tcp"},
    {"wrong_protocol", "not_tcp"},
    {"fragment", "fragments"},
    {"malformed", "malformed"},
    {"extension_header", "malformed"},
    {"bad_source", "malformed"},
    {"not_for_us", "malformed"},
    {"rule_drop", "blocked"},
    {"rule_limit", "blocked"},
    {"handshake_limit", "over_limit"},
    {"flow_limit", "over_limit"},
    {"source_limit", "over_limit"},
    {"host_limit", "over_limit"},
}};

/// Null if it is absent, and then it has no elements.
const Json& part(const Json& status, const char* path) {
  static const Json nothing;
  const Json::json_pointer pointer(path);
  return status.contains(pointer) ? status.at(pointer) : nothing;
}

double number(const Json& status, const char* path) {
  const Json& value = part(status, path);
  return value.is_null() ? 0 : std::clamp(value.get<double>(), 0.0, 1e18);
}

void add_source(Rates& sources, const Json& top, const char* rate) {
  const std::string source = top.at("source");
  if (sources.size() < kMostListed && Prefix::parse(source)) sources[source] = number(top, rate);
}

/// A cookie that never comes back was sent to a forged address, or to a sender that did not want it. SYNs
/// that are reset would have come back as often as those that are answered.
void judge_syns(Sample& sample, double answered, double reset) {
  const double finished = answered > 0 ? std::min(1.0, sample.connections / answered) : 1;
  sample.flood.vectors["syn"] += (1 - finished) * (answered + reset);
  sample.refused_connections = finished * reset;
}

}  // namespace

Meter::Figures Meter::read(config::Role role, const Json& status) {
  Figures figures;
  Rates& totals = figures.totals;
  Sample& sample = figures.sample;
  if (role == config::Role::site) {
    sample.machines = 1;
    figures.may_announce = !status.contains("bgp");
    for (const Json& session : part(status, "/bgp/sessions"))
      figures.may_announce |= part(session, "/exporting") == true;
    for (const auto& [verdict, packets] : part(status, "/filter/packets").items()) {
      if (totals.size() < kMostListed) totals["filter." + verdict] = number(packets, "");
    }
    for (const Json& link : part(status, "/steering/links")) {
      sample.offered_bits += 1e9 * number(link, "/offered_gbps");
      sample.offered_packets += 1e6 * number(link, "/offered_mpps");
    }
    for (const Json& top : part(status, "/filter/top_sources")) {
      const std::string verdict = top.at("verdict");
      if (verdict != "established" && verdict != "handshake" && verdict != "host")
        add_source(sample.flood.sources, top, "/packets_per_s");
    }
  } else if (role == config::Role::gateway) {
    const double never_spoke = number(status, "/flows/handshakes/never_spoke");
    totals = {{"connections", number(status, "/flows/handshakes/adopted") +
                                  number(status, "/flows/handshakes/refused") + never_spoke},
              {"unused", number(status, "/proxy/unused_connections") + never_spoke},
              {"failed_handshakes", number(status, "/proxy/failed_handshakes")},
              {"losses", number(status, "/flows/losses")},
              {"packets", number(status, "/flows/packets/in")},
              {"bans", number(status, "/proxy/bans")}};
    for (const Json& certificate : part(status, "/certificates")) {
      figures.has_bad_certificate |= number(certificate, "/expires_unix_s") < std::time(nullptr) ||
                                     !certificate.value("flaw", "").empty() ||
                                     certificate.value("client_ca_expired", false);
    }
    for (const auto& [name, counts] : part(status, "/proxy/services").items()) {
      sample.services[name] = {counts.at("requests"), counts.at("waits")};
      sample.unanswered[name] = number(counts, "/unanswered");
      totals["rejected"] += number(counts, "/rejected");
    }
    for (const Json& top : part(status, "/cap/top_bots")) add_source(sample.bots.sources, top, "/per_s");
    if (!part(status, "/cap/all").is_null()) sample.requests = status.at("cap");
    figures.is_short_of_room = part(status, "/cap/short_of_room") == true;
  } else {
    sample.late_share = number(status, "/steering/missed_share");
  }
  return figures;
}

void Meter::on_status(config::NodeId node, config::Role role, const Json& status, Instant now) try {
  Node fresh{now, number(status, "/uptime_s"), read(role, status)};
  Node& known = nodes_[node];
  const double seconds = fresh.uptime_s - known.uptime_s;
  if (seconds >= 0 && seconds < 0.1) return;
  fresh.rates.sample = fresh.last.sample;
  fresh.rates.sample.services.clear();
  if (known.uptime_s > 0 && seconds > 0) {  // otherwise it is new, or has restarted
    for (const auto& [name, total] : fresh.last.totals)
      fresh.rates.totals[name] = std::max(0.0, total - known.last.totals[name]) / seconds;
    for (auto [name, counts] : fresh.last.sample.services) {
      counts.add(known.last.sample.services[name], -1);
      if (std::ranges::min(counts.requests) >= 0) fresh.rates.sample.services[name].add(counts, 1 / seconds);
    }
  }
  known = std::move(fresh);
} catch (const Json::exception&) {
  nodes_.erase(node);
}

// The internet always loses a little, one client can lose much, and a site's death loses a lot at once.
double Meter::lasting_loss(double losses, double packets) {
  constexpr size_t kSamples = 12;
  constexpr int kLeastLossySamples = 8;
  constexpr double kLeastShare = 0.05;
  losses_and_packets_.emplace_back(losses, packets);
  if (losses_and_packets_.size() > kSamples) losses_and_packets_.pop_front();
  double lost = 0;
  double all = 0;
  int lossy_samples = 0;
  for (const auto& [its_losses, its_packets] : losses_and_packets_) {
    lost += its_losses;
    all += its_losses + its_packets;
    lossy_samples += its_losses > kLeastShare * (its_losses + its_packets) ? 1 : 0;
  }
  return lossy_samples >= kLeastLossySamples && lost >= 2 * kSamples ? lost / all : 0;
}

Sample Meter::sample(Instant now) {
  std::erase_if(nodes_, [&](const auto& node) { return now - node.second.heard > 1min; });
  Sample sample;
  Rates rates;
  double late_share = 0;
  bool is_short_of_room = false;
  bool has_routes = false;
  for (const auto& [id, node] : nodes_) {
    if (now - node.heard > kReportGoodFor) continue;
    sample.add(node.rates.sample, 1);
    sample.requests.merge(node.rates.sample.requests);
    is_short_of_room |= node.last.is_short_of_room;
    late_share = std::max(late_share, node.rates.sample.late_share);
    for (const auto& [name, rate] : node.rates.totals) rates[name] += rate;
    has_routes |= node.last.may_announce;
    // Those clients are no bots.
    const auto failed = node.rates.totals.find("failed_handshakes");
    if (failed != node.rates.totals.end() &&
        (node.last.has_bad_certificate || failed->second < kLeastHandshakeFlood))
      rates["unused"] -= failed->second;
  }
  // Steering counts clients that have no route as late, but no link is to blame.
  if (!has_routes) late_share = 0;
  sample.failed_handshakes = rates["failed_handshakes"];
  sample.late_share = late_share;
  sample.lost_share = lasting_loss(rates["losses"], rates["packets"]);
  sample.clean_packets = rates["filter.established"] + rates["filter.handshake"];
  sample.connections = rates["connections"];
  sample.bans = rates["bans"];
  sample.rejected = rates["rejected"];
  for (const auto& [verdict, vector] : kVectorOfVerdict)
    sample.flood.vectors[vector] += rates[std::string("filter.") + verdict];
  judge_syns(sample, rates["filter.syn_answered"], rates["filter.syn_refused"]);

  late_shares_.push_back(std::min(late_share, 1.0));
  if (late_shares_.size() > kSamplesAfterLoss) late_shares_.pop_front();
  const double unused = rates["unused"] * (1 - std::ranges::max(late_shares_));
  sample.bots.vectors = {{"requests", sample.all_services()[Served::bot]}, {"idle_connections", unused}};
  for (Signs* signs : {&sample.flood, &sample.bots})
    std::erase_if(signs->vectors, [](const auto& vector) { return vector.second <= 0; });
  sample.requests.condense();
  if (!is_short_of_room && !sample.shows(Kind::bots)) sample.requests = {};
  return sample;
}

}  // namespace seawall::attacks
