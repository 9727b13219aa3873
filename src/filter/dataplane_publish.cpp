// The filter as operators see it: its status section, its metrics and its part of the node's API.
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include "base/error.hpp"
#include "filter/dataplane_parts.hpp"
#include "node/node.hpp"
#include "rules/text.hpp"

namespace seawall::filter {
namespace {

using http::Json;

std::string link_name(const Uplinks& uplinks, size_t link) {
  return link < uplinks.neighbours().size() ? uplinks.neighbours()[link].name : "other";
}

Json describe(const std::vector<TopSource>& sources) {
  Json list = Json::array();
  for (const TopSource& top : sources) {
    list.push_back({{"source", top.source.to_string()},
                    {"packets_per_s", top.packets_per_s},
                    {"bits_per_s", top.bits_per_s},
                    {"dropped_share", top.dropped_share},
                    {"verdict", name_of(top.commonest)}});
  }
  return list;
}

/// Verdicts that no packet has had are left out.
Json describe(const std::vector<LinkCounters>& links) {
  Json packets = Json::object();
  for (uint32_t verdict = 0; verdict < kVerdictCount; ++verdict) {
    Tally sum;
    for (const LinkCounters& link : links) sum += link.by_verdict[verdict];
    if (sum.packets != 0) packets[name_of(static_cast<Verdict>(verdict))] = sum.packets;
  }
  return packets;
}

void add_link_metrics(node::Metrics& metrics, const std::string& link, const LinkCounters& counters) {
  for (uint32_t index = 0; index < kVerdictCount; ++index) {
    const auto verdict = static_cast<Verdict>(index);
    const char* outcome = is_dropped(verdict)     ? "dropped"
                          : is_answered(verdict)  ? "answered"
                          : is_forwarded(verdict) ? "forwarded"
                                                  : "host";
    const node::Metrics::Labels labels = {
        {"link", link}, {"verdict", name_of(verdict)}, {"outcome", outcome}};
    metrics.counter("filter_packets_total", "Frames that reached the filter.", counters[verdict].packets,
                    labels);
    metrics.counter("filter_bytes_total", "Bytes of frames that reached the filter.", counters[verdict].bytes,
                    labels);
    if (is_waivable(verdict)) {
      metrics.counter("filter_waived_packets_total", "Packets that count-only mode did not drop.",
                      counters.waived[index], {{"link", link}, {"verdict", name_of(verdict)}});
    }
  }
}

void add_table_metrics(node::Metrics& metrics, const Tables& tables, uint32_t flow_limit, size_t gone_flows) {
  const auto add = [&](const char* table, double used, double capacity) {
    metrics.gauge("filter_table_entries", "Entries in a table of the filter.", used, {{"table", table}});
    metrics.gauge("filter_table_capacity_entries", "The most that a table of the filter holds.", capacity,
                  {{"table", table}});
  };
  add("flows", tables.flow_count() - std::min<size_t>(gone_flows, tables.flow_count()), flow_limit);
  add("rules", tables.rules().used().rules, tables.rules().capacity().rules);
  add("detailed_rules", tables.rules().used().detailed_rules, tables.rules().capacity().detailed_rules);
}

int number_in(const http::Request& request, const std::string& name, int otherwise, int most) {
  int number = otherwise;
  if (request.query.contains(name) &&
      (!absl::SimpleAtoi(request.parameter(name), &number) || number < 1 || number > most)) {
    throw InputError("{} must be a whole number from 1 to {}", name, most);
  }
  return number;
}

CaptureRequest read_capture_request(const Json& body) {
  const auto bounded = [&](const char* key, double otherwise) {
    return std::clamp(body.value(key, otherwise), 0.0, 1e9);
  };
  CaptureRequest request;
  request.packets = bounded("packets", request.packets);
  request.duration = from_seconds(bounded("seconds", to_seconds(request.duration)));
  request.snap_bytes = bounded("bytes", request.snap_bytes);
  const auto verdicts = body.value("verdicts", std::vector<std::string>());
  if (!verdicts.empty()) request.verdicts = 0;
  for (const std::string& name : verdicts) request.verdicts |= verdicts_named(name);
  const std::string source = body.value("source", "0.0.0.0/0");
  const auto prefix = Prefix::parse(source);
  if (!prefix) throw InputError("\"{}\" is not an address or a prefix", source);
  request.source = *prefix;
  return request;
}

Json describe(const Capture& capture, const Uplinks& uplinks) {
  Json frames = Json::array();
  const auto wall_offset =
      std::chrono::system_clock::now().time_since_epoch() - Clock::now().time_since_epoch();
  for (size_t i = 0; capture.is_done() && i < capture.frames().size(); ++i) {
    const CapturedFrame& frame = capture.frames()[i];
    frames.push_back({{"unix_us", (frame.time.time_since_epoch() + wall_offset) / 1us},
                      {"link", link_name(uplinks, frame.link)},
                      {"verdict", name_of(frame.verdict)},
                      {"frame_bytes", frame.frame_bytes},
                      {"base64", absl::Base64Escape(std::string(as_text(frame.bytes)))}});
  }
  return {{"done", capture.is_done()}, {"frames", std::move(frames)}};
}

/// Both calls are POSTs, so that only writers see packets.
void add_capture_api(http::Router& api, Watcher& watcher, const Uplinks& uplinks) {
  api.add_json("POST", "/v1/filter/capture", [&](const http::Request& request) {
    const Json body = request.json();
    watcher.start_capture(body.at("id"), read_capture_request(body), Clock::now());
    return Json{{"id", body.at("id")}};
  });
  api.add_json("POST", "/v1/filter/capture/result", [&](const http::Request& request) {
    const Capture* capture = watcher.find_capture(request.json().at("id"));
    if (capture == nullptr)
      throw InputError("that capture is gone: a newer one replaced it, or the site restarted");
    return describe(*capture, uplinks);
  });
}

}  // namespace

void Dataplane::publish(node::Node& node) {
  Parts& parts = *parts_;
  node.add_status("filter", [this, &parts] {
    Json modes = Json::object();
    for (const auto& [name, mode] : parts.uplinks.modes()) modes[name] = name_of(mode);
    std::unique_lock lock(parts.flows_mutex);
    const size_t flows = parts.tables.flow_count();
    lock.unlock();
    return Json{{"interfaces", modes},
                {"threads", parts.queues.size()},
                {"count_only", parts.tables.state().policy.count_only != 0},
                {"flows", flows},
                {"rules", parts.tables.rules().used().rules},
                {"packets", describe(counters())},
                {"top_sources", describe(parts.watcher.top_sources().top(5, 24))}};
  });
  node.add_metrics([this, &parts](node::Metrics& metrics) {
    const std::vector<LinkCounters> links = counters();
    for (size_t link = 0; link < links.size(); ++link) {
      add_link_metrics(metrics, link_name(parts.uplinks, link), links[link]);
    }
    {
      const std::scoped_lock lock(parts.flows_mutex);
      add_table_metrics(metrics, parts.tables, parts.flow_limit, parts.gone_flows);
    }
    uint64_t stale_packets = 0;
    for (const CleanQueue& queue : parts.queues) stale_packets += queue.stale_packets();
    metrics.counter("filter_stale_packets_total", "Clean packets dropped because they waited too long.",
                    stale_packets);
    metrics.gauge("filter_cpu_refused_share", "The share of SYNs that the site refuses for lack of CPU.",
                  cpu_shortage().refused_share);
    metrics.gauge("filter_source_limit_halvings",
                  "How often the limit on each source is halved to spare the daemon.",
                  parts.tables.state().source_halvings);
    for (const auto& [name, mode] : parts.uplinks.modes()) {
      metrics.gauge("filter_native", "1 if the filter runs in the interface's driver, and 0 in generic mode.",
                    mode == XdpMode::native ? 1 : 0, {{"interface", name}});
    }
  });
  node.api().add_json("GET", "/v1/filter/top", [&parts](const http::Request& request) {
    return describe(parts.watcher.top_sources().top(number_in(request, "count", 20, 1000),
                                                    number_in(request, "length", 24, 32)));
  });
  node.api().add_json("GET", "/v1/filter/counts", [&parts](const http::Request& /*request*/) {
    Json counts = Json::object();
    for (const RuleCount& count : parts.tables.rules().counts())
      counts[rules::to_string(rules::Change{count.rule})] = count.packets;
    return Json{{"rules", counts}, {"other_rules", load(parts.tables.state().scratch.uncounted_packets)}};
  });
  add_capture_api(node.api(), parts.watcher, parts.uplinks);
}

}  // namespace seawall::filter
