// What a flood of requests looks like, whom the gateways are refusing, and a rule that would match it.
// Gateways count over the whole mesh, so their figures are alike, and are not added up.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

namespace seawall::attacks {

struct RequestRates {
  double per_s = 0;
  double usual_per_s = 0;
  double refused_per_s = 0;

  [[nodiscard]] double excess() const { return per_s - usual_per_s; }
};

/// `value` is a client's text, with C escapes.
struct TraitRates : RequestRates {
  std::string trait;
  std::string value;
};

struct SuggestedRule {
  /// It has no character that means something in single quotes or in HTML, and no client's wildcard.
  std::string text;
  double usual_per_s = 0;  ///< About the most customers' requests that it would match too.
};

struct Signature {
  RequestRates all;
  std::vector<TraitRates> traits;               ///< Those that have outgrown their baseline.
  std::map<std::string, RequestRates> sources;  ///< By their kind: "known", "new" and "insistent".

  /// Adds what another gateway has seen.
  void merge(const Signature& other);
  /// Keeps the few that say most, the greatest excess first.
  void condense();
  [[nodiscard]] bool is_empty() const { return all.per_s == 0; }
  /// It drops only if that would cost customers next to nothing, and otherwise counts.
  [[nodiscard]] std::optional<SuggestedRule> rule() const;
};

/// Adds "rule" and "rule_usual_per_s".
void to_json(nlohmann::json& json, const Signature& signature);
void from_json(const nlohmann::json& json, Signature& signature);

/// A few sentences for a chat message. Of clients' text they hold only the rule's.
std::string summary_of(const Signature& signature);

}  // namespace seawall::attacks
