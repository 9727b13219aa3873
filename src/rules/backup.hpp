// A backup is text: a first line with the format, each list's rules under "[NAME]", and a last line that
// shows the file to be whole. Expiries are saved as the time that was left, and a comment says when that was.
#pragma once

#include <ctime>

#include "rules/book.hpp"

namespace seawall::rules {

constexpr size_t kMaxBackupBytes = size_t{512} << 20;

/// A line of a backup that is empty by right. 0.2.0 also gave empty ones after it had lost its rules.
constexpr std::string_view kNoRulesLine = "# no rules";

/// `authority` names the mesh's profiles, whose key made the digests in `account` rules.
std::string write_backup(const Book& book, LogTime now, std::time_t unix_time = 0,
                         std::uint64_t authority = 0);
/// Whether it has such rules from other profiles.
bool has_foreign_accounts(std::string_view file, std::uint64_t authority);

/// The edit that restores it, without the rules that have expired since. Throws InputError for a bad line.
Edit read_backup(std::string_view file, std::time_t unix_time = 0);

constexpr std::string_view kRecoveredList = "recovered";

struct Recovery {
  size_t kept = 0;
  size_t replaced = 0;   ///< Of the backup's, which would outrank the rules that have taken their place.
  size_t transient = 0;  ///< Their lifetimes are unknown, so they are left out.
};

/// Adds the rules that the sites were `served` and that a restore lacks to it. Those of `partners` go into
/// kProtectedList, and the others into kRecoveredList.
Recovery add_served(Edit& restore, const Pages& served, const PrefixSet& partners);

constexpr const char* kCompressedBackupType = "application/zstd";
/// As zstd, so that one call can carry it.
std::string compress_backup(std::string_view file);
/// Leaves plain text as it is. Throws InputError if it is damaged, or too long.
std::string expand_backup(std::string_view body);

}  // namespace seawall::rules
