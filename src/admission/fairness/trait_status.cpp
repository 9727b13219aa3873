#include "admission/fairness/trait_status.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/error.hpp"

namespace seawall::admission {
namespace {

using http::Json;

/// A status has at most 64 KiB, whatever clients send.
constexpr size_t kMostShownBytes = 256;
constexpr size_t kMostBusiest = 200;

Json describe(const Baseline::Rates& rates) {
  const auto rounded = [](double rate) { return std::round(10 * rate) / 10; };
  return {{"per_s", rounded(rates.now)},
          {"usual_per_s", rounded(rates.usual)},
          {"refused_per_s", rounded(rates.refused)}};
}

// A backslash marks every text that is not just what the client sent.
Json describe(const TraitWatch::Value& value) {
  Json json = describe(value.rates);
  json["trait"] = kTraitNames[index_of(trait_of(value.value))];
  json["value"] = nullptr;
  if (!value.text) return json;
  const std::string text = absl::CHexEscape(*value.text);
  json["value"] = text.size() <= kMostShownBytes ? text : text.substr(0, kMostShownBytes) + "\\...";
  return json;
}

Json describe_standings(const TraitWatch& watch, Standing first, Standing last, Instant now) {
  Baseline::Rates sum;
  for (auto number = static_cast<int>(first); number <= static_cast<int>(last); ++number) {
    const Baseline::Rates rates = watch.rates(value_of(static_cast<Standing>(number)), now);
    sum = {sum.now + rates.now, sum.usual + rates.usual, sum.refused + rates.refused};
  }
  return describe(sum);
}

}  // namespace

Json describe_traits(const TraitWatch& watch, Instant now) {
  Json outgrown = Json::array();
  for (const TraitWatch::Value& value : watch.outgrown(now)) outgrown.push_back(describe(value));
  return {{"all", describe(watch.rates(Baseline::kAll, now))},
          {"outgrown", outgrown},
          {"sources",
           {{"known", describe_standings(watch, Standing::occasional, Standing::busy, now)},
            {"new", describe_standings(watch, Standing::unseen, Standing::seen, now)},
            {"insistent", describe_standings(watch, Standing::frequent, Standing::rejected, now)}}}};
}

Json describe_busiest(TraitWatch& watch, const http::Request& request, Instant now) {
  const auto* name = std::ranges::find(kTraitNames, request.parameter("trait"));
  if (name == kTraitNames.end()) throw InputError("trait must be one of {}", fmt::join(kTraitNames, ", "));
  size_t count = 20;
  if (request.query.contains("count") &&
      (!absl::SimpleAtoi(request.parameter("count"), &count) || count == 0 || count > kMostBusiest))
    throw InputError("count must be a whole number from 1 to {}", kMostBusiest);
  Json values = Json::array();
  for (const TraitWatch::Value& value :
       watch.busiest(static_cast<Trait>(name - kTraitNames.begin()), count, now))
    values.emplace_back(describe(value))["id"] = fmt::format("{:016x}", value.value.value);
  return values;
}

}  // namespace seawall::admission
