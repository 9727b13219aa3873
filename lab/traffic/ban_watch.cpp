#include "lab/traffic/ban_watch.hpp"

#include <absl/strings/str_split.h>

#include "lab/traffic/rule_churn.hpp"

namespace seawall::lab::traffic {

void BanWatch::look() {
  const http::Response lists = get_("/v1/rules/lists", {});
  if (lists.status != 200) return;
  std::set<Prefix> fresh;
  for (const http::Json all = http::Json::parse(lists.body); const auto& list : all.at("lists").items()) {
    if (list.key() == kChurnedList) continue;
    const http::Response rules = get_("/v1/rules", {{"list", list.key()}, {"limit", "250000"}});
    if (rules.status != 200) return;
    for (const http::Json page = http::Json::parse(rules.body); const http::Json& rule : page.at("rules")) {
      const std::vector<std::string> words = absl::StrSplit(rule.at("rule").get<std::string>(), ' ');
      if (words.at(0) != "drop" && words[0] != "limit") continue;
      const std::optional<Prefix> source = Prefix::parse(words.at(1));
      if (source && !seen_.contains(*source)) fresh.insert(*source);
    }
  }
  recorder_.add(history::Bans{Clock::now(), {fresh.begin(), fresh.end()}});
  seen_.merge(fresh);
}

}  // namespace seawall::lab::traffic
