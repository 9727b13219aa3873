#include "rules/backup.hpp"

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "rules/text.hpp"
#include "rules/words.hpp"

namespace seawall::rules {
namespace {

constexpr std::string_view kFirstLine = "# Seawall rules, format 1";
constexpr std::string_view kLastLine = "# end";

}  // namespace

std::string write_backup(const Book& book, LogTime now) {
  std::vector<Record> records;
  book.table().for_each([&](const Record& record) {
    if (record.list != kMeshListId && (record.expires == 0 || record.expires > now))
      records.push_back(record);
  });
  // The protected list has the lowest number, so a restore brings it back before any rule that it must stop.
  std::ranges::sort(records, {},
                    [](const Record& record) { return std::tie(record.list, record.rule.match); });
  std::string text = fmt::format("{}\n", kFirstLine);
  ListId list = kMeshListId;
  for (const Record& record : records) {
    if (std::exchange(list, record.list) != record.list)
      text += fmt::format("[{}]\n", book.list_names()[list.value]);
    text +=
        to_string(record) + (record.expires == 0 ? "\n" : fmt::format(" for {}s\n", record.expires - now));
  }
  return text += fmt::format("{}\n", kLastLine);
}

std::vector<SavedList> read_backup(std::string_view file) {
  file = trim(plain_text(file));
  if (!is_word(trim(file.substr(0, file.find('\n'))), kFirstLine))
    throw InputError("a backup starts with '{}'", kFirstLine);
  if (!is_word(trim(file.substr(file.rfind('\n') + 1)), kLastLine))
    throw InputError("the backup is cut short");
  size_t start = file.find("\n[");
  if (!parse_changes(file.substr(0, start)).empty())
    throw InputError("the backup has rules above its first [LIST]");
  std::vector<SavedList> lists;
  while (start != std::string_view::npos) {
    const size_t end = file.find("\n[", start + 1);
    const std::string_view section = file.substr(start + 2, end - start - 2);
    const size_t bracket = section.find(']');
    const SavedList list{list_name(section.substr(0, bracket)), section.substr(bracket + 1)};
    if (std::ranges::count(lists, list.name, &SavedList::name) > 0)
      throw InputError("[{}] appears twice", list.name);
    try {
      if (!parse_changes(list.rules).empty()) lists.push_back(list);
    } catch (const InputError& error) {
      throw InputError("counting from [{}], {}", list.name, error.what());
    }
    start = end;
  }
  return lists;
}

}  // namespace seawall::rules
