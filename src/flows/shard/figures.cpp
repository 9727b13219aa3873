#include "flows/shard/figures.hpp"

#include "flows/shard/shard_logic.hpp"

namespace seawall::flows {
namespace {

struct Figure {
  std::string_view name;  ///< A counter's ends in "_total".
  std::string_view help;
  node::Metrics::Labels labels;
  std::function<std::uint64_t(ShardLogic&)> read;

  [[nodiscard]] bool is_counter() const { return name.ends_with("_total"); }
};

constexpr std::string_view kFlows = "gateway_flows";
constexpr std::string_view kHandshakes = "gateway_handshakes_total";
constexpr std::string_view kPackets = "gateway_tunnel_packets_total";
constexpr std::string_view kLosses = "gateway_losses_total";

std::vector<Figure> list_figures() {
  using Counts = ConnectionTable::Counts;
  const auto of_table = [](std::uint64_t Counts::* count) {
    return [count](ShardLogic& shard) { return shard.connections().counts().*count; };
  };
  const auto of_stalls = [](std::uint64_t StallWatch::Counts::* count) {
    return [count](ShardLogic& shard) { return shard.connections().stalls().counts().*count; };
  };
  const auto flows = [](const char* state, std::function<std::uint64_t(ShardLogic&)> read) {
    return Figure{kFlows, "Connections that the gateway knows.", {{"state", state}}, std::move(read)};
  };
  const auto handshakes = [&](const char* outcome, std::uint64_t Counts::* count) {
    return Figure{kHandshakes, "Handshakes that sites passed on.", {{"outcome", outcome}}, of_table(count)};
  };
  const auto packets = [&](const char* direction, std::uint64_t Counts::* count) {
    return Figure{kPackets, "Packets from and to clients.", {{"direction", direction}}, of_table(count)};
  };
  return {
      flows("open", [](ShardLogic& shard) { return shard.connections().open_count(); }),
      flows("silent", [](ShardLogic& shard) { return shard.connections().silent_count(); }),
      flows("lingering", [](ShardLogic& shard) { return shard.connections().lingering_count(); }),
      flows("orphaned", [](ShardLogic& shard) { return shard.orphan_count(); }),
      handshakes("adopted", &Counts::adopted),
      handshakes("refused", &Counts::refused),
      handshakes("replayed", &Counts::replayed),
      handshakes("never_spoke", &Counts::never_spoke),
      packets("in", &Counts::packets_in),
      packets("out", &Counts::packets_out),
      {"gateway_kernel_sockets",
       "Connections that the kernel's TCP has at present.",
       {},
       [](ShardLogic& shard) { return shard.connections().tcp().sockets(); }},
      {"gateway_handovers_total",
       "Times that a connection was handed to the kernel's TCP.",
       {},
       [](ShardLogic& shard) { return shard.connections().tcp().handovers(); }},
      {"gateway_watched_flows",
       "Connections that may have stalled.",
       {},
       [](ShardLogic& shard) { return shard.connections().stalls().watched_count(); }},
      {"gateway_probes_total",
       "Probes sent to such connections.",
       {},
       of_stalls(&StallWatch::Counts::probes)},
      {"gateway_nudges_total",
       "Times that a client was told of a lost segment.",
       {},
       of_stalls(&StallWatch::Counts::nudges)},
      {"gateway_stall_resets_total",
       "Connections that were reset for making no progress.",
       {},
       of_stalls(&StallWatch::Counts::hopeless)},
      {"gateway_stray_packets_total", "Packets that fitted no connection.", {}, of_table(&Counts::strays)},
      {kLosses, "Times that a connection began to miss packets.", {}, of_stalls(&StallWatch::Counts::losses)},
  };
}

const std::vector<Figure>& figures() {
  static const std::vector<Figure> list = list_figures();
  return list;
}

}  // namespace

Figures::Figures() : values_(figures().size()) {}

Figures::Figures(std::vector<std::uint64_t> values) : Figures() {
  if (values.size() == values_.size()) values_ = std::move(values);
}

Figures::Figures(ShardLogic& shard) {
  for (const Figure& figure : figures()) values_.push_back(figure.read(shard));
}

Figures& Figures::operator+=(const Figures& other) {
  std::ranges::transform(values_, other.values_, values_.begin(), std::plus());
  return *this;
}

Figures Figures::counters() const {
  Figures kept;
  for (size_t i = 0; i < values_.size(); ++i) kept.values_[i] = figures()[i].is_counter() ? values_[i] : 0;
  return kept;
}

http::Json Figures::status() const {
  http::Json status = http::Json::object();
  for (size_t i = 0; i < values_.size(); ++i) {
    if (figures()[i].name == kFlows) status[figures()[i].labels.begin()->second] = values_[i];
    if (figures()[i].name == kPackets) status["packets"][figures()[i].labels.begin()->second] = values_[i];
    if (figures()[i].name == kLosses) status["losses"] = values_[i];
    if (figures()[i].name == kHandshakes)
      status["handshakes"][figures()[i].labels.begin()->second] = values_[i];
  }
  return status;
}

void Figures::collect(node::Metrics& metrics) const {
  for (size_t i = 0; i < values_.size(); ++i) {
    const Figure& figure = figures()[i];
    const std::string name(figure.name);
    const std::string help(figure.help);
    figure.is_counter() ? metrics.counter(name, help, values_[i], figure.labels)
                        : metrics.gauge(name, help, values_[i], figure.labels);
  }
}

}  // namespace seawall::flows
