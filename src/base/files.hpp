#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

namespace seawall {

using Path = std::filesystem::path;

/// Throws InputError, naming the file, if it cannot be read.
std::string read_file(const Path& path);

/// Some editors put a UTF-8 byte order mark before a file's text.
constexpr std::string_view without_bom(std::string_view text) {
  constexpr std::string_view kMark = "\xef\xbb\xbf";
  return text.starts_with(kMark) ? text.substr(kMark.size()) : text;
}

/// Replaces the file whole and durably: a crash leaves the old content or the new. A link is followed.
void write_file(const Path& name, std::string_view content, mode_t mode = 0644);

/// A fresh directory that is removed, with its content, when this goes.
class TempDirectory {
 public:
  TempDirectory() : TempDirectory(std::filesystem::temp_directory_path()) {}
  explicit TempDirectory(const Path& parent);
  TempDirectory(const TempDirectory&) = delete;
  TempDirectory& operator=(const TempDirectory&) = delete;
  ~TempDirectory();

  [[nodiscard]] const Path& path() const { return path_; }

 private:
  Path path_;
};

}  // namespace seawall
