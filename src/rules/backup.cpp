#include "rules/backup.hpp"

#include <absl/strings/numbers.h>
#include <zstd.h>

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "rules/request_match.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

constexpr std::string_view kFirstLine = "# Seawall rules, format 1";
constexpr std::string_view kLastLine = "# end";
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";
constexpr std::string_view kMadeAt = "\n# made at Unix time ";
constexpr std::string_view kAccountsOf = "\n# accounts of the profiles ";

std::string accounts_line(std::uint64_t authority) {
  return fmt::format("{}{:016x}", kAccountsOf, authority);
}

bool names_account(const Record& record) {
  return record.request && std::ranges::any_of(RequestMatch::parse(record.request.text()).conditions,
                                               [](const auto& condition) {
                                                 return condition.field.kind == RequestField::Kind::account;
                                               });
}

/// Zero if the backup does not say.
std::time_t age_of(std::string_view header, std::time_t unix_time) {
  const size_t line = header.find(kMadeAt);
  if (line == std::string_view::npos) return 0;
  header.remove_prefix(line + kMadeAt.size());
  std::time_t made = 0;
  if (!absl::SimpleAtoi(view(header.substr(0, header.find('\n'))), &made) || made < 0)
    throw InputError("the time when the backup was made is no number");
  return std::max<std::time_t>(unix_time - made, 0);
}

}  // namespace

std::string write_backup(const Book& book, LogTime now, std::time_t unix_time, std::uint64_t authority) {
  std::vector<Record> records;
  book.table().for_each([&](const Record& record) {
    if (record.list != kMeshListId && (record.expires == 0 || record.expires > now))
      records.push_back(record);
  });
  std::ranges::sort(records, {}, [](const Record& record) {
    return std::tie(record.list, record.rule.match, record.request);
  });
  std::string text(kFirstLine);
  if (std::ranges::any_of(records, [](const Record& record) { return record.expires != 0; }))
    text += fmt::format("{}{}", kMadeAt, unix_time);
  if (authority != 0 && std::ranges::any_of(records, names_account)) text += accounts_line(authority);
  text += '\n';
  if (records.empty()) text += fmt::format("{}\n", kNoRulesLine);
  ListId list = kMeshListId;
  for (const Record& record : records) {
    if (std::exchange(list, record.list) != record.list)
      text += fmt::format("[{}]\n", book.list_names()[list.value]);
    text += to_string(record);
    // A new rule has up to a second more than it was given.
    if (record.expires != 0)
      text += fmt::format(" for {}s", std::min(record.expires - now, kLongestLifetime));
    text += '\n';
  }
  return text += fmt::format("{}\n", kLastLine);
}

Edit read_backup(std::string_view file, std::time_t unix_time) {
  file = trim(plain_text(file));
  if (!is_word(trim(file.substr(0, file.find('\n'))), kFirstLine))
    throw InputError("a backup starts with '{}'", kFirstLine);
  if (!is_word(trim(file.substr(file.rfind('\n') + 1)), kLastLine))
    throw InputError("the backup is cut short");
  size_t start = file.find("\n[");
  if (!parse_changes(file.substr(0, start)).empty())
    throw InputError("the backup has rules above its first [LIST]");
  const std::time_t age = age_of(file.substr(0, start), unix_time);
  Edit edit{.kind = Edit::Kind::replace_all};
  while (start != std::string_view::npos) {
    const size_t end = file.find("\n[", start + 1);
    const std::string_view section = file.substr(start + 2, end - start - 2);
    const size_t bracket = section.find(']');
    const std::string name = list_name(section.substr(0, bracket));
    if (name == kMeshList) throw InputError("the list 'mesh' follows mesh.toml; use 'protected'");
    if (std::ranges::count(edit.lists, name) > 0) throw InputError("[{}] appears twice", name);
    if (edit.lists.size() >= kMaxLists) throw InputError("the backup has more than {} lists", kMaxLists);
    try {
      const size_t before = edit.records.size();
      for (Record& record : parse_changes(section.substr(bracket + 1))) {
        record.list = {static_cast<std::uint16_t>(edit.lists.size())};
        edit.records.push_back(record);
      }
      if (edit.records.size() > before) edit.lists.push_back(name);
    } catch (const InputError& error) {
      throw InputError("counting from [{}], {}", name, error.what());
    }
    start = end;
  }
  std::erase_if(edit.records,
                [&](const Record& record) { return record.expires != 0 && record.expires <= age; });
  for (Record& record : edit.records) {
    if (record.expires != 0) record.expires -= age;
  }
  return edit;
}

Recovery add_served(Edit& restore, const Pages& served, const PrefixSet& partners) {
  const auto key = [](const Record& record) { return std::tie(record.rule.match, record.request); };
  std::vector<std::reference_wrapper<Record>> sorted(restore.records.begin(), restore.records.end());
  std::ranges::sort(sorted, {}, key);
  const auto number_of = [&](std::string_view name) {
    const auto index = std::ranges::find(restore.lists, name) - restore.lists.begin();
    if (index == std::ssize(restore.lists)) restore.lists.emplace_back(name);
    return ListId{static_cast<std::uint16_t>(index)};
  };
  Recovery recovery;
  std::vector<Record> kept;
  PageReader reader(served.pages);
  while (const Record* record = reader.next()) {
    const Rule& rule = record->rule;
    const bool is_partner = rule.action == Action::allow && !record->request &&
                            rule.match.conditions.is_any() &&
                            partners.container_of(rule.match.source) == rule.match.source;
    bool is_saved = false;
    for (Record& saved : std::ranges::equal_range(sorted, key(*record), {}, key)) {
      is_saved |= saved.rule == rule && (saved.expires == 0 || record->expires != 0) &&
                  (!is_partner || restore.lists[saved.list.value] == kProtectedList);
      // A block behind a count may only be suspended.
      saved.remove |= record->expires == 0 && rule.action != Action::count && precedes(saved.rule, rule);
    }
    if (is_saved) continue;
    if (record->expires == 0)
      kept.push_back(
          {{.rule = rule}, number_of(is_partner ? kProtectedList : kRecoveredList), 0, {}, record->request});
    recovery.transient += record->expires != 0 && rule.action != Action::allow ? 1 : 0;
  }
  recovery.kept = kept.size();
  recovery.replaced = std::erase_if(restore.records, [](const Record& record) { return record.remove; });
  restore.records.insert(restore.records.end(), kept.begin(), kept.end());
  return recovery;
}

bool has_foreign_accounts(std::string_view file, std::uint64_t authority) {
  const size_t line = file.find(kAccountsOf);
  return line != std::string_view::npos && !file.substr(line).starts_with(accounts_line(authority));
}

std::string compress_backup(std::string_view file) {
  std::string body(ZSTD_compressBound(file.size()), '\0');
  const size_t size = ZSTD_compress(body.data(), body.size(), file.data(), file.size(), ZSTD_CLEVEL_DEFAULT);
  if (ZSTD_isError(size) != 0) throw Error("cannot compress the backup: {}", ZSTD_getErrorName(size));
  body.resize(size);
  return body;
}

std::string expand_backup(std::string_view body) {
  if (!body.starts_with(kZstdMagic)) return std::string(body);
  const std::uint64_t size = ZSTD_getFrameContentSize(body.data(), body.size());
  if (size > kMaxBackupBytes)
    throw InputError("a compressed backup must state its size, of at most {} MiB", kMaxBackupBytes >> 20);
  std::string file(size, '\0');
  if (ZSTD_decompress(file.data(), size, body.data(), body.size()) != size)
    throw InputError("the compressed backup is damaged");
  return file;
}

}  // namespace seawall::rules
