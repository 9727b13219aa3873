#include "lab/world/host/lab_directory.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <regex>
#include <thread>

#include "base/error.hpp"
#include "base/time.hpp"

namespace seawall::lab::world {
namespace {

namespace fs = std::filesystem;
constexpr std::string_view kLockSuffix = ".lab-lock";

Path home() {
  const char* chosen = std::getenv("SEAWALL_LAB_HOME");
  return fs::absolute(chosen != nullptr && *chosen != '\0' ? chosen : "/var/lib/seawall-lab");
}

Path lock_of(Path directory) {
  return directory += kLockSuffix;
}

/// Empty if another process holds the lock.
UniqueFd try_lock(const Path& directory) {
  const Path path = lock_of(directory);
  for (;;) {
    UniqueFd lock(
        check_errno(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600), "open " + path.string()));
    struct flock whole = {.l_type = F_WRLCK};
    if (::fcntl(lock.get(), F_SETLK, &whole) != 0) return {};
    struct stat file = {};
    if (::fstat(lock.get(), &file) == 0 && file.st_nlink > 0) return lock;  // else its holder just removed it
  }
}

/// A killed lab's nodes may write for a moment longer.
void remove_directory(const Path& directory) {
  std::error_code failure;
  for (int attempt = 0; attempt < 50; ++attempt) {
    fs::remove_all(directory, failure);
    if (!failure) return;
    std::this_thread::sleep_for(100ms);
  }
}

void remove_with_lock(const Path& directory) {
  remove_directory(directory);
  ::unlink(lock_of(directory).c_str());
}

}  // namespace

LabDirectory::LabDirectory(const std::string& name) : path_(path_of(name)) {
  fs::create_directories(home());
  remove_dead_labs();
  lock_ = try_lock(path_);
  if (!lock_) {
    throw InputError("a lab named {} is running: end it with `seawall-lab down`, or pass --lab NAME", name);
  }
  check_errno(::mkdir(path_.c_str(), 0700), "make " + path_.string());
}

LabDirectory::~LabDirectory() {
  remove_with_lock(path_);
}

Path LabDirectory::path_of(const std::string& name) {
  if (!std::regex_match(name, std::regex("[A-Za-z0-9_-]{1,40}"))) {
    throw InputError("a lab's name has 1 to 40 letters, digits, - and _, unlike \"{}\"", name);
  }
  return home() / name;
}

std::optional<pid_t> LabDirectory::supervisor_of(const std::string& name) {
  const UniqueFd lock(::open(lock_of(path_of(name)).c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock && errno == EACCES) throw Error("the lab needs root: run it with sudo");
  struct flock whole = {.l_type = F_WRLCK};
  if (!lock || ::fcntl(lock.get(), F_GETLK, &whole) != 0 || whole.l_type == F_UNLCK) return std::nullopt;
  if (whole.l_pid <= 0) throw Error("the lab {} runs in another container", name);
  return whole.l_pid;
}

void LabDirectory::remove_dead_labs() {
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(home(), absent)) {
    if (entry.path().extension() != kLockSuffix) continue;
    const Path directory = home() / entry.path().stem();
    if (const UniqueFd lock = try_lock(directory)) remove_with_lock(directory);
  }
}

}  // namespace seawall::lab::world
