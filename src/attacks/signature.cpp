#include "attacks/signature.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <set>

#include "base/error.hpp"
#include "rules/patterns.hpp"
#include "rules/request_match.hpp"

namespace seawall::attacks {
namespace {

constexpr size_t kMostTraits = 10;
/// Values that each have this share of the excess belong to the same requests, for the most part.
constexpr double kNearlyAll = 0.85;
/// Of the usual demand.
constexpr double kNegligible = 0.02;

bool is_made_of(std::string_view text, std::string_view punctuation) {
  return std::ranges::all_of(
      text, [&](char c) { return absl::ascii_isalnum(c) || punctuation.find(c) != std::string_view::npos; });
}

struct Condition {
  std::string words;
  bool is_exact = true;  ///< It matches only requests with that value, so their usual rate bounds its harm.
};

// A rule sees through escapes and dots, so a strange spelling would match the usual route too.
std::optional<Condition> condition_for_route(const std::string& route) {
  const std::vector<std::string> words = absl::StrSplit(route, ' ');
  if (words.size() != 3 || !is_made_of(words[0] + words[1], "-_.") || !is_made_of(words[2], "/-_.*"))
    return std::nullopt;
  const std::string& path = words[2];
  return Condition{
      fmt::format("service {} method {} path {}", words[0], words[1], path),
      path.find('*') == std::string::npos &&
          rules::normal_path(path) == absl::AsciiStrToLower(path.ends_with('/') ? path : path + "/")};
}

std::optional<Condition> spell_condition(const TraitRates& each) {
  if (each.trait == "route") return condition_for_route(each.value);
  const bool is_pool = each.value.starts_with('(');
  if (is_pool || !is_made_of(each.value, " ./_-:,;()+=")) return std::nullopt;
  if (each.trait == "agent")  // an empty one has the same value as none, which only narrows the rule
    return {{each.value.empty() ? "without User-Agent" : "header User-Agent " + rules::as_word(each.value)}};
  static const std::map<std::string, std::string> words{
      {"credential", "account"}, {"fingerprint", "ja4"}, {"network", "from"}};
  if (each.value.empty() || !words.contains(each.trait)) return std::nullopt;
  return {{words.at(each.trait) + " " + each.value}};
}

std::optional<Condition> condition_for(const TraitRates& each) try {
  std::optional<Condition> condition = spell_condition(each);
  if (condition) rules::RequestMatch::parse("requests " + condition->words);
  return condition;
} catch (const InputError&) {
  return std::nullopt;
}

/// Of those that have the conditions in common, if there are any.
std::optional<SuggestedRule> rule_for(std::span<const TraitRates> traits, const RequestRates& all) {
  std::map<std::string, std::string> words;  // by trait
  double usual = all.usual_per_s;
  for (const TraitRates& each : traits) {
    const auto condition = condition_for(each);
    if (condition && words.emplace(each.trait, condition->words).second && condition->is_exact)
      usual = std::min(usual, each.usual_per_s);
  }
  if (words.empty()) return std::nullopt;
  std::string text = usual <= kNegligible * all.usual_per_s ? "drop requests" : "count requests";
  for (const char* trait : {"route", "credential", "network", "fingerprint", "agent"}) {
    if (words.contains(trait)) text += " " + words[trait];
  }
  return SuggestedRule{text + " for 1h", usual};
}

void raise(RequestRates& rates, const RequestRates& other) {
  if (other.per_s > rates.per_s) rates = other;
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RequestRates, per_s, usual_per_s, refused_per_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TraitRates, trait, value, per_s, usual_per_s, refused_per_s)

void Signature::merge(const Signature& other) {
  raise(all, other.all);
  for (const auto& [kind, rates] : other.sources) raise(sources[kind], rates);
  for (const TraitRates& each : other.traits) {
    const auto known = std::ranges::find_if(
        traits, [&](const TraitRates& one) { return one.trait == each.trait && one.value == each.value; });
    known == traits.end() ? traits.push_back(each) : raise(*known, each);
  }
}

void Signature::condense() {
  std::ranges::sort(traits, std::greater(), &TraitRates::excess);
  const auto is_composite = [](const TraitRates& each) {
    return each.trait == "software" || each.trait == "newcomer";
  };
  const auto adds_nothing = [&, before = traits](const TraitRates& each) {
    return is_composite(each) && std::ranges::any_of(before, [&](const TraitRates& part) {
             const bool is_part =
                 part.trait == "agent" || part.trait == "fingerprint" || part.trait == "header_order";
             return is_part && part.excess() >= kNearlyAll * each.excess();
           });
  };
  std::erase_if(traits, adds_nothing);
  traits.resize(std::min(traits.size(), kMostTraits));
}

std::optional<SuggestedRule> Signature::rule() const {
  std::vector<TraitRates> common;
  std::ranges::copy_if(traits, back_inserter(common),
                       [&](const TraitRates& each) { return each.excess() >= kNearlyAll * all.excess(); });
  // Failing that, one for the largest part that can be dropped.
  std::optional<SuggestedRule> best = rule_for(common, all);
  for (const TraitRates& each : traits) {
    if (best && best->text.starts_with("drop")) break;
    const auto rule = rule_for({&each, 1}, all);
    if (rule && (!best || rule->text.starts_with("drop"))) best = rule;
  }
  return best;
}

void to_json(nlohmann::json& json, const Signature& signature) {
  json = {{"all", signature.all},
          {"outgrown", signature.traits},
          {"sources", signature.sources},
          {"rule", nullptr}};
  if (const auto rule = signature.rule()) {
    json["rule"] = rule->text;
    json["rule_usual_per_s"] = rule->usual_per_s;
  }
}

void from_json(const nlohmann::json& json, Signature& signature) {
  json.at("all").get_to(signature.all);
  json.at("outgrown").get_to(signature.traits);
  json.at("sources").get_to(signature.sources);
}

std::string summary_of(const Signature& signature) {
  std::string text = fmt::format("There are {:.0f} requests a second, and usually {:.0f}.",
                                 signature.all.per_s, signature.all.usual_per_s);
  std::set<std::string_view> names;
  for (const TraitRates& each : signature.traits) names.insert(each.trait);
  if (!names.empty()) text += fmt::format(" They stand out by {}.", fmt::join(names, ", "));
  std::vector<std::string> refused;
  refused.reserve(signature.sources.size());
  for (const auto& [kind, rates] : signature.sources)
    refused.push_back(
        fmt::format("{:.0f} of {:.0f} from {} sources", rates.refused_per_s, rates.per_s, kind));
  text += fmt::format(" Refused each second: {}.", fmt::join(refused, ", "));
  if (const auto rule = signature.rule()) text += fmt::format(" A rule for them: `{}`", rule->text);
  return text;
}

}  // namespace seawall::attacks
