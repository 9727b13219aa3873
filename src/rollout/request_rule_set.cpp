#include "rollout/request_rule_set.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "base/random.hpp"
#include "rules/text.hpp"

namespace seawall::rollout {

std::string to_text(const std::vector<rules::Record>& request_rules) {
  std::string text;
  for (const rules::Record& record : request_rules) text += rules::to_string(record) + "\n";
  return text;
}

std::vector<rules::Record> from_text(std::string_view text) {
  if (text.size() > rules::kMaxRequestRules * 8192) throw InputError("it is too long");
  auto records = rules::parse_changes(text);
  const auto is_request_rule = [](const rules::Record& record) { return record.request && !record.remove; };
  if (records.size() > rules::kMaxRequestRules || !std::ranges::all_of(records, is_request_rule))
    throw InputError("it is not a set of request rules");
  return records;
}

std::uint64_t digest_of(const std::vector<rules::Record>& request_rules) {
  return stable_hash(to_text(request_rules));
}

bool RequestRuleSet::apply(const Delta& delta) try {
  bool has_changed = delta.is_snapshot;
  if (delta.is_snapshot) records_.clear();
  rules::PageReader reader(delta.pages.pages);
  while (const rules::Record* record = reader.next()) {
    if (record->rule.match.source != Prefix()) break;
    if (!record->request) continue;
    has_changed = true;
    if (record->remove) {
      records_.erase(record->request);
    } else {
      // Shards get only what is known to parse.
      records_[record->request] = rules::parse_change(rules::to_string(*record));
    }
  }
  return has_changed;
} catch (const Error& error) {
  spdlog::error("cannot read the request rules of version {}: {}", delta.version.value, error.what());
  return true;
}

std::vector<rules::Record> RequestRuleSet::records() const {
  std::vector<rules::Record> records;
  records.reserve(records_.size());
  for (const auto& [key, record] : records_) records.push_back(record);
  return records;
}

}  // namespace seawall::rollout
