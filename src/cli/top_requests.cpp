#include "cli/top_requests.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <thread>

#include "admission/fairness/traits.hpp"
#include "cli/clients.hpp"
#include "cli/machines.hpp"

namespace seawall::cli {
namespace {

using http::Json;

/// For a request with each value to come by, and tell its gateway the text.
constexpr Duration kNaming = 2s;

/// Each gateway has the whole mesh's rates, but only the texts that its own clients have sent.
std::vector<Json> fetch(Context& context, const std::vector<std::string>& gateways, const std::string& trait,
                        int count) {
  std::map<std::string, Json> by_id;
  for (const std::string& gateway : gateways) {
    for (Json& value : context.call("GET", gateway + "/v1/traits/top",
                                    {{"trait", trait}, {"count", std::to_string(count)}})) {
      Json& known = by_id[value.at("id")];
      if (known.is_null() || known.at("value").is_null()) known = std::move(value);
    }
  }
  std::vector<Json> values;
  values.reserve(by_id.size());
  for (auto& [id, value] : by_id) values.push_back(std::move(value));
  std::ranges::sort(values, std::greater(),
                    [](const Json& value) { return value.at("per_s").get<double>(); });
  values.resize(std::min<size_t>(values.size(), count));
  return values;
}

}  // namespace

std::vector<std::string> rankable_traits() {
  std::vector<std::string> names{"account"};
  names.insert(names.end(), admission::kTraitNames.begin(), admission::kTraitNames.end());
  return names;
}

void show_top_requests(Context& context, const std::string& by, int count) {
  const std::string trait = by == "account" ? "credential" : by;
  const std::vector<std::string> gateways = live_gateways(context);
  std::vector<Json> values = fetch(context, gateways, trait, count);
  if (std::ranges::any_of(values, [](const Json& value) { return value.at("value").is_null(); })) {
    std::this_thread::sleep_for(kNaming);
    values = fetch(context, gateways, trait, count);
  }
  context.print(values, [&] {
    if (values.empty()) return fmt::print("No request has come in the last 10 s.\n");
    Table rows{rate_headings({absl::AsciiStrToUpper(by)})};
    for (const Json& value : values) {
      const Json& text = value.at("value");
      rows.push_back(rate_row({value.at("per_s"), value.at("usual_per_s"), value.at("refused_per_s")},
                              {text.is_null() ? "(too rare to be read)" : shown_value(text)}));
    }
    print_table(rows);
  });
}

}  // namespace seawall::cli
