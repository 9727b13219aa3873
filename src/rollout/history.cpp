#include "rollout/history.hpp"

#include <ranges>

namespace seawall::rollout {

History::Evicted History::add(const stored::Receipt& receipt) {
  const Version version{receipt.version()};
  Account& account = accounts_[receipt.user()];
  if (receipt.withheld() && receipt.summary() == kRestore) {
    // No site will ever enforce these, so their retries are new writes.
    for (const stored::Receipt& earlier : receipts_ | std::views::values | std::views::reverse) {
      if (!earlier.withheld()) break;
      forget_id(earlier);
      discarded_.insert(Version{earlier.version()});
    }
  }
  receipts_[version] = receipt;
  account.receipts.push_back(version);
  if (!receipt.id().empty()) account.ids[receipt.id()] = version;
  if (receipt.undo_bytes() > 0) account.undos.emplace_back(version, receipt.undo_bytes());
  account.undo_bytes += receipt.undo_bytes();

  Evicted evicted;
  for (; account.receipts.size() > kReceiptsPerUser; account.receipts.pop_front()) {
    const auto oldest = receipts_.extract(account.receipts.front());
    forget_id(oldest.mapped());
    discarded_.erase(oldest.key());
    evicted.receipts.push_back(oldest.key());
  }
  for (; !account.undos.empty(); account.undos.pop_front()) {
    const auto [oldest, bytes] = account.undos.front();
    const bool fits = account.undo_bytes <= kUndoBytesPerUser || account.undos.size() == 1;
    if (fits && oldest >= account.receipts.front()) break;
    account.undo_bytes -= bytes;
    evicted.undos.push_back(oldest);
  }
  return evicted;
}

void History::forget_id(const stored::Receipt& receipt) {
  auto& ids = accounts_[receipt.user()].ids;
  if (const auto id = ids.find(receipt.id()); id != ids.end() && id->second.value == receipt.version())
    ids.erase(id);
}

const stored::Receipt* History::find(Version version) const {
  const auto receipt = receipts_.find(version);
  return receipt == receipts_.end() ? nullptr : &receipt->second;
}

const stored::Receipt* History::find(const std::string& user, const std::string& id) const {
  const auto account = accounts_.find(user);
  if (account == accounts_.end()) return nullptr;
  const auto version = account->second.ids.find(id);
  return version == account->second.ids.end() ? nullptr : find(version->second);
}

}  // namespace seawall::rollout
