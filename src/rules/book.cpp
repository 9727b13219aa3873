#include "rules/book.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "rules/request_match.hpp"
#include "rules/text.hpp"

namespace seawall::rules {
namespace {

/// Blocking this few hosts by name is plainly meant, whatever their share of a quiet service.
constexpr size_t kFewClients = 3;

bool protects(ListId list) {
  return list == kMeshListId || list == kProtectedListId;
}

bool blocks(const Change& change) {
  return !change.remove && (change.rule.action == Action::drop || change.rule.action == Action::limit);
}

bool is_host(const Prefix& source) {
  return source.length() >= (source.address().is_v4() ? 32 : 64);
}

bool key_is_less(const Record& a, const Record& b) {
  return compare_keys(a, b) < 0;
}

/// Sorts by key, keeps the last change to each, and stamps them with the version.
void normalise(std::vector<Record>& records, Version version) {
  // Until it is stamped, `since` remembers the order in which they came.
  for (size_t i = 0; i < records.size(); ++i) records[i].since = {i};
  std::ranges::sort(records, [](const Record& a, const Record& b) {
    const auto order = compare_keys(a, b);
    return order != 0 ? order < 0 : a.since > b.since;
  });
  const auto same_key = [](const Record& a, const Record& b) { return compare_keys(a, b) == 0; };
  records.erase(std::unique(records.begin(), records.end(), same_key), records.end());
  for (Record& record : records) record.since = version;
}

/// Adds each record of the table that is `chosen` and that `changes` leave alone: as a removal, or as it is.
void add_held(std::vector<Record>& changes, const Table& table, bool as_removal, const auto& chosen) {
  std::vector<Record> added;
  table.for_each([&](const Record& record) {
    if (!chosen(record) || std::ranges::binary_search(changes, record, key_is_less)) return;
    added.push_back(record);
    added.back().remove = as_removal;
  });
  changes.insert(changes.end(), added.begin(), added.end());
  if (!added.empty()) std::ranges::sort(changes, key_is_less);
}

void add_removals(std::vector<Record>& changes, const Table& table, const auto& unwanted) {
  add_held(changes, table, true, unwanted);
}

/// Whether these changes could cut off more than a few hosts. Ending an allow may.
bool may_cut_off_many(const Applied& applied) {
  size_t hosts = 0;
  const auto is_wide = [&](const Pages& pages, const auto& matters) {
    PageReader reader(pages.pages);
    while (const Record* record = reader.next()) {
      if (!record->request && matters(*record) &&
          (!is_host(record->rule.match.source) || ++hosts > kFewClients))
        return true;
    }
    return false;
  };
  return is_wide(applied.stored, blocks) || is_wide(applied.inverse, [](const Record& old) {
           return !old.remove && old.rule.action == Action::allow;
         });
}

/// Leaves out the clients that the changes name one by one, if they are few.
std::vector<LiveClient> without_named(std::vector<LiveClient> cut, std::span<const Record> changes) {
  if (cut.size() > kFewClients) return cut;
  for (const Record& change : changes) {
    const Prefix& source = change.rule.match.source;
    if (is_host(source))
      std::erase_if(cut, [&](const LiveClient& client) { return source.contains(client.address); });
  }
  return cut;
}

PrefixSet addresses_of(const std::set<std::pair<Prefix, ListId>>& prefixes) {
  PrefixSet addresses;
  for (const auto& [prefix, list] : prefixes) addresses.append(prefix);
  return addresses;
}

/// Whether the set changed.
bool track_protection(std::set<std::pair<Prefix, ListId>>& prefixes, std::span<const Record> changes) {
  bool changed = false;
  for (const Record& change : changes) {
    if (!protects(change.list)) continue;
    const std::pair key(change.rule.match.source, change.list);
    changed |= change.remove ? prefixes.erase(key) > 0 : prefixes.insert(key).second;
  }
  return changed;
}

/// Applying thousands of rules to one prefix, only to refuse them, would take quadratic time.
std::optional<Prefix> find_crowd(std::span<const Record> changes) {
  size_t matches = 0;
  const Match* last = nullptr;
  for (const Record& change : changes) {
    if (change.remove || change.request) continue;
    const Match& match = change.rule.match;
    if (last == nullptr || last->source != match.source) matches = 0;
    if ((last == nullptr || *last != match) && ++matches > kMaxRulesOnOnePrefix) return match.source;
    last = &match;
  }
  return std::nullopt;
}

std::string crowd_refusal(const Prefix& prefix) {
  return fmt::format("{} would have more than {} rules", prefix.to_string(), kMaxRulesOnOnePrefix);
}

bool blocks_everyone(const Record& change) {
  return blocks(change) && !change.request && change.rule.match.source.length() == 0 &&
         change.rule.is_plain();
}

bool blocks_every_request(const Record& change) {
  return change.request && !change.remove && change.rule.action == Action::drop &&
         RequestMatch::parse(change.request.text()).is_sweeping();
}

}  // namespace

std::string list_name(std::string_view text) {
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_' || c == '.'; };
  if (text.empty() || text.size() > 64 || !std::ranges::all_of(text, is_allowed)) {
    throw InputError("a list's name is up to 64 letters, digits, dots, dashes and underscores, not {}",
                     quote(text));
  }
  return absl::AsciiStrToLower(std::string(text));
}

Book::Book() : names_{std::string(kMeshList), std::string(kProtectedList)}, suspended_(key_is_less) {}

void Book::name_list(ListId id, const std::string& name) {
  names_.resize(std::max<size_t>(names_.size(), id.value + 1));
  names_[id.value] = name;
}

std::optional<ListId> Book::find_list(std::string_view name) const {
  const auto found = std::ranges::find(names_, name);
  if (found == names_.end()) return std::nullopt;
  return ListId{static_cast<std::uint16_t>(found - names_.begin())};
}

std::optional<Prefix> Book::protector_of(const Prefix& prefix) const {
  return table_.protection().container_of(prefix);
}

PrefixSet Book::partners() const {
  PrefixSet partners;
  for (const auto& [prefix, list] : protected_) {
    if (list == kProtectedListId) partners.append(prefix);
  }
  return partners;
}

Pages Book::replay(const Pages& stored) {
  std::vector<Record> changes = read_all(stored.pages);
  add_woken(changes);
  return apply(changes).served;
}

/// A version that 0.4.0 wrote ends a protection without repeating the blocks that then apply.
void Book::add_woken(std::vector<Record>& changes) const {
  const auto ends_protection = [](const Record& change) { return change.remove && protects(change.list); };
  if (suspended_.empty() || std::ranges::none_of(changes, ends_protection)) return;
  auto prefixes = protected_;
  track_protection(prefixes, changes);
  const PrefixSet protection = addresses_of(prefixes);
  auto woken =
      suspended_ | std::views::filter([&](const Record& it) { return !is_suspended(it, protection); });
  std::vector<Record> all;
  std::ranges::set_union(changes, woken, std::back_inserter(all), key_is_less);
  changes = std::move(all);
}

Applied Book::apply(std::span<const Record> changes) {
  Applied applied = track_protection(protected_, changes) ? table_.apply(changes, addresses_of(protected_))
                                                          : table_.apply(changes);
  for (const Record& change : changes) {
    suspended_.erase(change);
    if (is_suspended(change, table_.protection())) suspended_.insert(change);
  }
  return applied;
}

Edited Book::edit(Edit edit, const Circumstances& circumstances) {
  Edited result;
  auto new_lists = assign_lists(edit);
  if (edit.kind == Edit::Kind::undo) keep_later_changes(edit, circumstances.now, result);
  if (edit.refuse_other_lists) check_removals(edit);
  complete(edit, circumstances);
  if (std::ranges::all_of(edit.records, &Change::remove)) new_lists.clear();
  if (names_.size() + new_lists.size() > kMaxLists) {
    result.refusal =
        fmt::format("{} list names have been used, which is the limit; use one of them", kMaxLists);
    return result;
  }
  if (edit.kind == Edit::Kind::replace_all) {
    add_removals(edit.records, table_, [](const Record& record) { return record.list != kMeshListId; });
  } else if (const auto list = find_list(edit.list);
             edit.kind == Edit::Kind::sync && list && table_.size_of(*list) > 0) {
    add_removals(edit.records, table_, [&](const Record& record) { return record.list == list; });
  }
  honour_protection(edit, result);
  if (const auto crowd = find_crowd(edit.records)) result.refusal = crowd_refusal(*crowd);
  if (result.refusal) return result;

  try_out(edit, circumstances, result);
  if (result.refusal || edit.dry_run) {
    replay(result.applied.inverse);
  } else {
    for (const auto& [id, name] : new_lists) name_list(id, name);
    result.new_lists = std::move(new_lists);
  }
  return result;
}

/// Gives each record the number of its list. Returns the lists that have none yet.
std::vector<std::pair<ListId, std::string>> Book::assign_lists(Edit& edit) const {
  std::vector<std::pair<ListId, std::string>> new_lists;
  const auto number = [&](const std::string& name) {
    if (const auto known = find_list(name)) return *known;
    const ListId unused{static_cast<std::uint16_t>(names_.size() + new_lists.size())};
    return new_lists.emplace_back(unused, name).first;
  };
  if (edit.kind == Edit::Kind::replace_all) {
    std::vector<ListId> numbers;
    std::ranges::transform(edit.lists, std::back_inserter(numbers), number);
    for (Record& record : edit.records) record.list = numbers.at(record.list.value);
  } else if (edit.kind == Edit::Kind::change || edit.kind == Edit::Kind::sync) {
    const ListId list = number(edit.list);
    for (Record& record : edit.records) record.list = list;
  }
  return new_lists;
}

void Book::keep_later_changes(Edit& edit, LogTime now, Edited& result) const {
  // 0.2.0 did not note what a write left, so only their number tells its own removals from later ones.
  const auto seems_removed = [&](const Record& undo) {
    return undo.since == Version{} && !undo.remove && !table_.find(undo);
  };
  if (edit.undone_removals == 0) {
    result.kept = std::erase_if(edit.records, seems_removed);
  } else if (std::cmp_greater(std::ranges::count_if(edit.records, seems_removed), edit.undone_removals)) {
    result.refusal = fmt::format(
        "some rules of version {} were removed later, and the release that wrote it "
        "left no way to tell which",
        edit.undone.value);
  }
  result.kept += std::erase_if(edit.records, [&](const Record& undo) {
    return table_.has_changed_since(edit.undone, undo, now, edit.later_undos);
  });
  if (result.kept > 0 && edit.records.empty())
    result.refusal =
        fmt::format("later writes have changed every rule that version {} did", edit.undone.value);
}

/// Gives each record its expiry and version, and puts them in order.
void Book::complete(Edit& edit, const Circumstances& circumstances) const {
  if (edit.kind == Edit::Kind::expire) edit.records = table_.expired(circumstances.now);
  const bool has_lifetimes = edit.kind != Edit::Kind::undo && edit.kind != Edit::Kind::expire;
  for (Record& record : edit.records) {
    // The clock counts whole seconds. One more makes the rule last at least as long as was asked.
    if (has_lifetimes && record.expires != 0) record.expires += circumstances.now + 1;
    if (record.expires != 0 && record.expires <= circumstances.now) record.remove = true;
    const bool is_allow = record.remove || record.rule.action == Action::allow;
    if (protects(record.list) && !(is_allow && !record.request && record.rule.match.conditions.is_any())) {
      throw InputError("the list '{}' takes only 'allow PREFIX', without conditions",
                       names_[record.list.value]);
    }
  }
  normalise(edit.records, circumstances.version);
}

void Book::check_removals(const Edit& edit) const {
  for (Record record : edit.records) {
    if (!record.remove || table_.find(record)) continue;
    if (!record.request && table_.covering(record.rule.match.source.address()).empty()) continue;
    for (size_t list = 0; list < names_.size(); ++list) {
      record.list = {static_cast<std::uint16_t>(list)};
      if (const auto held = table_.find(record)) {
        throw InputError("'{}' is not in '{}', but in: {}; see --list", to_string(*held), edit.list,
                         names_[list]);
      }
    }
  }
}

void Book::honour_protection(Edit& edit, Edited& result) const {
  std::optional<PrefixSet> changed;
  if (std::ranges::any_of(edit.records, protects, &Record::list)) {
    auto prefixes = protected_;
    if (track_protection(prefixes, edit.records)) changed = addresses_of(prefixes);
  }
  result.touches_protection = changed.has_value();
  const PrefixSet& protection = changed ? *changed : table_.protection();
  for (const Record& record : edit.records) {
    if (!is_suspended(record, protection)) continue;
    ++result.left_out;
    if (edit.refuse_protected && !result.refusal) {
      result.refusal = fmt::format("'{}' is inside {}, which is protected", to_string(record),
                                   protection.container_of(record.rule.match.source)->to_string());
    }
  }
  if (!changed) return;
  add_held(edit.records, table_, false, [&](const Record& record) {
    return is_suspended(record, protection) != is_suspended(record, table_.protection());
  });
}

void Book::try_out(const Edit& edit, const Circumstances& circumstances, Edited& result) {
  const LiveClients& live = *circumstances.clients;
  const std::vector<LiveClient> touched = live.touched_by(edit.records);
  const auto before = live.try_out(touched, table_);
  const size_t size_before = table_.size();
  const size_t detailed_before = table_.detailed_size();

  result.applied = apply(edit.records);

  std::vector<LiveClient> cut;
  const auto after = live.try_out(touched, table_);
  for (size_t i = 0; i < touched.size(); ++i) {
    if (const double share = share_cut_off(*before[i], *after[i]); share > 0)
      cut.push_back({touched[i].address, share * touched[i].connections});
  }
  result.cut_off_share = live.share(cut);
  const Capacity& capacity = circumstances.capacity;
  if (table_.size() > std::max<size_t>(capacity.rules, size_before)) {
    result.refusal =
        fmt::format("there would be {} rules, and sites have room for {}", table_.size(), capacity.rules);
  } else if (table_.detailed_size() > std::max<size_t>(capacity.detailed_rules, detailed_before)) {
    result.refusal =
        fmt::format("there would be {} rules with conditions or a limit, and sites have room for {}",
                    table_.detailed_size(), capacity.detailed_rules);
  } else if (table_.request_size() > kMaxRequestRules) {
    result.refusal = fmt::format("there would be {} request rules, and the limit is {}",
                                 table_.request_size(), kMaxRequestRules);
  } else if (result.applied.crowded) {
    result.refusal = crowd_refusal(*result.applied.crowded);
  } else if (edit.force) {
    return;
  } else if (std::ranges::any_of(edit.records, blocks_everyone)) {
    result.refusal = "it would drop every source that no other rule allows; force it if that is meant";
  } else if (std::ranges::any_of(edit.records, blocks_every_request)) {
    result.refusal = "it would refuse all of a service's requests; force it if that is meant";
  } else if (live.share(without_named(cut, edit.records)) > circumstances.max_cut_off_share) {
    result.refusal =
        fmt::format("it would cut off {:.0f}% of live clients, {} among them; force it if that is meant",
                    100 * result.cut_off_share, cut.front().address.to_string());
  } else if (!edit.knows_clients && may_cut_off_many(result.applied)) {
    result.refusal =
        "it may cut off live clients, whom the gateways have yet to report; force it if that is meant";
    result.is_early = true;
  }
}

}  // namespace seawall::rules
