#include "base/files.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <array>
#include <cstdlib>

#include "base/error.hpp"
#include "base/random.hpp"
#include "base/replace_file.hpp"
#include "base/unique_fd.hpp"

namespace seawall {

std::string read_file(const Path& path) {
  const UniqueFd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  std::array<char, 1 << 16> block;
  while (file) {
    const ssize_t count = ::read(file.get(), block.data(), block.size());
    if (count == 0) return content;
    if (count < 0) break;
    content.append(block.data(), count);
  }
  throw InputError("cannot read {}: {}", path.string(), std::generic_category().message(errno));
}

namespace {

// Renaming would put a file in the place of a link, a pipe or a device.
Path file_behind(const Path& name) {
  std::error_code unreadable;
  if (exists(symlink_status(name, unreadable)) && !is_regular_file(name, unreadable))
    throw InputError("cannot write {}: it is neither a file nor a link to one", name.string());
  return is_symlink(name, unreadable) ? canonical(name) : name;
}

void write_by_way_of(const Path& draft, const Path& path, std::string_view content, mode_t mode,
                     const std::string& attempt) {
  const UniqueFd file(
      check_errno(::open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode), attempt));
  while (!content.empty()) {
    content.remove_prefix(check_errno(::write(file.get(), content.data(), content.size()), attempt));
  }
  check_errno(::fsync(file.get()), attempt);
  check_errno(::rename(draft.c_str(), path.c_str()), attempt);
  const Path folder = std::filesystem::absolute(path).parent_path();
  const UniqueFd directory(check_errno(::open(folder.c_str(), O_RDONLY | O_CLOEXEC), attempt));
  check_errno(::fsync(directory.get()), attempt);
}

}  // namespace

void write_file(const Path& name, std::string_view content, mode_t mode) {
  const Path path = file_behind(name);
  write_by_way_of(path.string() + ".new", path, content, mode, "write " + name.string());
}

void replace_file(const Path& name, std::string_view content, mode_t mode) {
  const Path path = file_behind(name);
  const Path draft = fmt::format("{}.{:016x}", path.string(), secret_number());
  const absl::Cleanup tidy = [&] { ::unlink(draft.c_str()); };
  write_by_way_of(draft, path, content, mode, "write " + name.string());
}

TempDirectory::TempDirectory(const Path& parent) {
  std::string pattern = parent / "seawall-XXXXXX";
  check_errno(::mkdtemp(pattern.data()) == nullptr ? -1 : 0, "make a temporary directory");
  path_ = pattern;
}

TempDirectory::~TempDirectory() {
  std::error_code ignored;
  std::filesystem::remove_all(path_, ignored);
}

}  // namespace seawall
