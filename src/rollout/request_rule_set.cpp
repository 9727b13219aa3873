#include "rollout/request_rule_set.hpp"

#include "rules/text.hpp"

namespace seawall::rollout {

void RequestRuleSet::apply(std::span<const std::string> pages, bool is_snapshot) {
  if (is_snapshot) records_.clear();
  rules::PageReader reader(pages);
  while (const rules::Record* record = reader.next()) {
    if (record->rule.match.source != Prefix()) break;
    if (!record->request) continue;
    if (record->remove) {
      records_.erase(record->request);
    } else {
      // Shards get only what is known to parse.
      records_[record->request] = rules::parse_change(rules::to_string(*record));
    }
  }
}

std::vector<rules::Record> RequestRuleSet::records() const {
  std::vector<rules::Record> records;
  records.reserve(records_.size());
  for (const auto& [key, record] : records_) records.push_back(record);
  return records;
}

}  // namespace seawall::rollout
