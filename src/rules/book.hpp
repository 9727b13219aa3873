// The rule book decides what a write does, or why it is refused. It holds the named lists, the protected set
// and the limits. An edit is applied whole or not at all.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "rules/live_clients.hpp"
#include "rules/prefix_set.hpp"
#include "rules/table.hpp"

namespace seawall::rules {

/// Both protect what they hold. The first follows the mesh's own addresses, and the second is the operator's.
constexpr std::string_view kMeshList = "mesh";
constexpr std::string_view kProtectedList = "protected";
constexpr ListId kMeshListId{0};
constexpr ListId kProtectedListId{1};

constexpr size_t kMaxLists = 4096;

/// In lower case. Throws InputError for a name that no list may have.
std::string list_name(std::string_view text);

struct Edit {
  enum class Kind : std::uint8_t {
    change,       ///< Applies `records` to `list`, in order.
    sync,         ///< Makes `list` hold `records` and nothing else.
    undo,         ///< Applies the Applied::undo of version `undone`, but for what has changed since.
    replace_all,  ///< Makes `lists` hold `records`, whose list is an index into them, and empties the others.
    expire,       ///< Removes what is due.
  };
  Kind kind = Kind::change;
  std::string list;
  std::vector<Record> records;
  bool force = false;             ///< Even if it cuts off live clients.
  bool dry_run = false;           ///< Says what would happen, and changes nothing.
  bool refuse_protected = false;  ///< Rather than suspend the rules that would block a protected address.
  std::vector<std::string> lists;
  Version undone;
  size_t undone_removals = SIZE_MAX;  ///< That version removed no more rules.
  std::set<Version> later_undos;      ///< What these put back counts as unchanged.
  bool refuse_other_lists =
      false;                  ///< Rather than pass over the removal of a rule that only another list holds.
  bool knows_clients = true;  ///< Otherwise it needs force if it might cut off more than a few.
};

/// What an edit is judged against.
struct Circumstances {
  Version version;  ///< The one it will become.
  LogTime now = 0;
  Capacity capacity;
  double max_cut_off_share = 1;
  std::shared_ptr<const LiveClients> clients = std::make_shared<LiveClients>();
};

struct Edited {
  std::optional<std::string> refusal;  ///< If set, nothing changed.
  bool is_early = false;               ///< The refusal is only for want of knowing the clients.
  Applied applied;
  size_t left_out = 0;  ///< Its rules that are suspended, since they would block a protected address.
  size_t kept = 0;      ///< Later changes that an undo left alone.
  bool touches_protection = false;
  double cut_off_share = 0;
  std::vector<std::pair<ListId, std::string>> new_lists;
};

class Book {
 public:
  Book();

  /// These two rebuild the book from the log. replay() returns what changes for sites.
  void name_list(ListId id, const std::string& name);
  Pages replay(const Pages& stored);

  /// Throws InputError for an edit that could never be right.
  Edited edit(Edit edit, const Circumstances& circumstances);

  [[nodiscard]] const Table& table() const { return table_; }
  [[nodiscard]] const std::vector<std::string>& list_names() const { return names_; }
  [[nodiscard]] std::optional<ListId> find_list(std::string_view name) const;
  /// A protected prefix that holds this one.
  [[nodiscard]] std::optional<Prefix> protector_of(const Prefix& prefix) const;
  /// What the operator's list protects.
  [[nodiscard]] PrefixSet partners() const;

 private:
  [[nodiscard]] std::vector<std::pair<ListId, std::string>> assign_lists(Edit& edit) const;
  void keep_later_changes(Edit& edit, LogTime now, Edited& result) const;
  void complete(Edit& edit, const Circumstances& circumstances) const;
  void check_removals(const Edit& edit) const;
  void honour_protection(Edit& edit, Edited& result) const;
  void try_out(const Edit& edit, const Circumstances& circumstances, Edited& result);
  void add_woken(std::vector<Record>& changes) const;
  Applied apply(std::span<const Record> changes);

  Table table_;
  std::vector<std::string> names_;  // by ListId
  std::set<std::pair<Prefix, ListId>> protected_;
  std::set<Record, bool (*)(const Record&, const Record&)> suspended_;
};

}  // namespace seawall::rules
