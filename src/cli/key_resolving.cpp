#include "cli/key_resolving.hpp"

#include "base/error.hpp"

namespace seawall::cli {
namespace {

using http::Json;

constexpr size_t kItemsInACall = 1000;
constexpr size_t kAnswerBytesInACall = size_t{1} << 20;

/// Oldest first.
Json list_lost(Context& context, const std::string& api) {
  Json lost = Json::array();
  int unheard = 0;
  for (http::Query query;;) {
    const Json page = context.call("GET", api + "/lost", query);
    lost.insert(lost.end(), page.at("lost").begin(), page.at("lost").end());
    unheard = std::max(unheard, page.value("unheard_voters", 0));
    if (!page.contains("next")) break;
    query["after"] = page["next"];
  }
  if (unheard > 0)
    fmt::print(stderr, "seawall: {} voters did not answer, so more outcomes may be lost\n", unheard);
  std::ranges::sort(lost.get_ref<Json::array_t&>(), {},
                    [](const Json& key) { return key.value("time", ""); });
  return lost;
}

/// The entries of list_lost(), by id.
using LostById = std::map<std::string, Json>;

/// While a service has former_ lines, each request holds two keys.
void check_twins(const std::vector<ListedOutcome>& outcomes, const LostById& lost) {
  std::map<std::string, const ListedOutcome*> by_request;
  for (const ListedOutcome& listed : outcomes) {
    const auto entry = lost.find(listed.id.to_string());
    if (entry == lost.end()) continue;
    const ListedOutcome& twin = *by_request.emplace(entry->second.at("request"), &listed).first->second;
    if (twin.outcome != listed.outcome)
      throw InputError("lines {} and {} are of one request, and differ. Nothing was changed", twin.line,
                       listed.line);
  }
}

/// The bodies of the calls to resolve-all. Keys are freed last.
std::vector<Json> calls_for(const std::vector<ListedOutcome>& outcomes,
                            const std::set<std::string>& stopped) {
  std::vector<Json> calls;
  for (const char* outcome : {"done", "not-run"}) {
    bool is_full = true;
    size_t bytes = 0;
    for (const ListedOutcome& listed : outcomes) {
      if (listed.outcome != outcome) continue;
      if (is_full) {
        calls.push_back({{"outcome", outcome}, {"stopped", stopped}});
        bytes = 0;
      }
      Json& call = calls.back();
      call["ids"].push_back(listed.id.to_string());
      if (!listed.answer.is_null()) call["answers"][listed.id.to_string()] = listed.answer;
      bytes += http::to_text(listed.answer).size();
      is_full = call["ids"].size() == kItemsInACall || bytes >= kAnswerBytesInACall;
    }
  }
  return calls;
}

}  // namespace

void show_lost(Context& context, const std::string& api, bool as_csv) {
  const Json lost = list_lost(context, api);
  if (as_csv) return fmt::print("{}", write_outcome_list(lost));
  Table rows{{"ID", "TIME", "ORIGIN", "SERVICE", "KEY", "ACCOUNT"}};
  for (const Json& key : lost) {
    rows.push_back({key.at("id"), key.value("time", "?"), key.value("origin", "?"), key.value("service", "?"),
                    quoted_field(key, "key"), quoted_field(key, "account")});
  }
  if (lost.empty()) rows = {{"No outcome is lost."}};
  context.print({{"lost", lost}}, [&] { print_table(rows); });
}

void resolve_all(Context& context, const std::string& api, std::vector<ListedOutcome> outcomes,
                 const std::set<std::string>& stopped) {
  LostById lost;
  for (const Json& entry : list_lost(context, api)) lost[entry.at("id")] = entry;
  check_twins(outcomes, lost);

  std::map<std::string, size_t> lines;
  Json::array_t refused;
  for (const ListedOutcome& listed : outcomes) lines[listed.id.to_string()] = listed.line;
  std::erase_if(outcomes, [&](const ListedOutcome& listed) {
    const auto entry = lost.find(listed.id.to_string());
    if (listed.outcome == "done" || entry == lost.end() || is_shown_exactly(entry->second)) return false;
    refused.push_back(
        {{"id", entry->first},
         {"error",
          "the list cannot show its key or account, so only `seawall ledger resolve KEY` frees it"}});
    return true;
  });

  const std::vector<Json> calls = calls_for(outcomes, stopped);
  // Only a gateway can tell whether an answer can be stored.
  for (Json trial : calls) {
    trial["dry_run"] = true;
    if (trial.contains("answers")) context.call("POST", api + "/resolve-all", {}, trial);
  }
  size_t resolved = 0;
  size_t unchanged = 0;
  for (const Json& call : calls) {
    const Json result = context.call("POST", api + "/resolve-all", {}, call);
    resolved += result.at("resolved").get<size_t>();
    unchanged += result.at("unchanged").get<size_t>();
    refused.insert(refused.end(), result.at("refused").begin(), result.at("refused").end());
  }

  for (Json& row : refused) row["line"] = lines.at(row.at("id"));
  std::ranges::sort(refused, {}, [](const Json& row) { return row.value("line", 0); });
  const size_t left = lost.size() - std::min(resolved, lost.size());
  context.print(
      {{"resolved", resolved}, {"unchanged", unchanged}, {"refused", refused}, {"still_lost", left}}, [&] {
        fmt::print("Resolved: {}. So already: {}. Still lost: {}.\n", resolved, unchanged, left);
        for (const Json& row : refused)
          fmt::print("line {}: {}\n", row.value("line", 0), row.value("error", ""));
      });
  if (!refused.empty()) throw Error("{} of the rows could not be applied", refused.size());
}

}  // namespace seawall::cli
