#include "ledger/claim/leftovers.hpp"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "ledger/memory_file.hpp"

namespace seawall::ledger {

Leftovers::Leftovers(const Path& stem, std::uint64_t run, Duration retention)
    : path_(fmt::format("{}-{:016x}", stem.string(), run)) {
  std::error_code absent;
  for (const Path& other : std::filesystem::directory_iterator(stem.parent_path(), absent)) {
    if (!other.string().starts_with(stem.string())) continue;
    UniqueFd file(open(other.c_str(), O_RDONLY | O_CLOEXEC));
    struct stat status{};
    if (!seize(file) || fstat(file.get(), &status) != 0 || status.st_nlink == 0) continue;
    adopted_.emplace_back(other, std::move(file));
    if (std::time(nullptr) - status.st_mtime >= retention / 1s) continue;
    const std::string bytes = read_file(other);  // its last update may be cut short
    for (std::string_view rest = bytes; const auto update = take_item(rest);)
      put_item(updates_, update->attempt, update->blob);
  }
}

void Leftovers::add(const Item& update) {
  if (has_failed_) return;
  if (file_.get() < 0) {
    file_ = UniqueFd(open(path_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
    has_failed_ = !seize(file_);
  }
  std::string bytes;
  put_item(bytes, update.attempt, update.blob);
  has_failed_ =
      has_failed_ || std::cmp_not_equal(write(file_.get(), bytes.data(), bytes.size()), bytes.size());
  if (has_failed_) spdlog::warn("{} is not on a tmpfs with room, so outcomes may be lost", path_.string());
}

void Leftovers::mark_delivered() {
  for (const auto& [path, file] : std::exchange(adopted_, {})) unlink(path.c_str());
}

}  // namespace seawall::ledger
