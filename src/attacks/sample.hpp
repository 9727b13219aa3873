// The whole mesh at one moment, in rates a second, and whether that amounts to an attack.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "attacks/signature.hpp"
#include "base/service_counts.hpp"

namespace seawall::attacks {

using Json = nlohmann::json;
using Rates = std::map<std::string, double>;

/// A flood is packets, which the sites stop. Bots finish their handshakes, and the gateways stop them.
enum class Kind : std::uint8_t { flood, bots };
NLOHMANN_JSON_SERIALIZE_ENUM(Kind, {{Kind::flood, "flood"}, {Kind::bots, "bots"}})
constexpr std::array kKinds = {Kind::flood, Kind::bots};

/// Harm to fewer of the clients goes unmentioned.
constexpr double kNotableShare = 0.01;

/// What one service's clients got, as rates or as totals.
struct Experience {
  std::array<double, kServedNames.size()> requests{};
  std::array<double, kWaitBounds.size() + 1> waits{};

  void add(const Experience& more, double factor);
  [[nodiscard]] double operator[](Served served) const { return requests[static_cast<size_t>(served)]; }
  /// All but those of bots.
  [[nodiscard]] double of_clients() const;
  /// Interpolated within its bucket, and at most the last bound.
  [[nodiscard]] std::optional<double> wait_s(double quantile) const;
};
void to_json(Json& json, const Experience& experience);
void from_json(const Json& json, Experience& experience);

/// What is seen of one kind of attack.
struct Signs {
  Rates vectors;
  Rates sources;
};

struct Sample {
  double machines = 0;      ///< Of sites.
  double offered_bits = 0;  ///< With what full links discard, if the neighbours tell.
  double offered_packets = 0;
  double clean_packets = 0;  ///< That sites pass on to gateways.
  double connections = 0;
  double refused_connections = 0;  ///< Of real clients, at the SYN. An estimate during a SYN flood.
  double failed_handshakes = 0;    ///< Of TLS.
  double rejected = 0;             ///< As in ServiceCounts.
  double bans = 0;
  Rates unanswered;       ///< No rates: by service, the requests that applications have had for over 5 s.
  double late_share = 0;  ///< Steering's estimate of what full links do, which no gateway can see.
  double lost_share =
      0;  ///< Of clients' packets, by what gateways miss. Zero unless it is heavy and has lasted.
  Signs flood;
  Signs bots;
  std::map<std::string, Experience> services;
  Signature requests;  ///< Empty while gateways have room and refuse no bots. add() leaves it alone.

  void add(const Sample& more, double factor);
  [[nodiscard]] const Signs& signs(Kind kind) const { return kind == Kind::flood ? flood : bots; }
  [[nodiscard]] Experience all_services() const;
  /// Whether there is enough of it, both in itself and beside the honest traffic.
  [[nodiscard]] bool shows(Kind kind) const;
};

double sum_of(const Rates& rates);
/// The largest first.
std::vector<std::pair<std::string, double>> largest_of(const Rates& rates, size_t count);

}  // namespace seawall::attacks
