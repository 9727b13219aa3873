#include "base/process.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "base/error.hpp"
#include "base/unique_fd.hpp"

namespace seawall {
namespace {

Path find_program(const std::string& name) {
  if (name.find('/') != std::string::npos) return name;
  const char* path = std::getenv("PATH");
  const std::string folders = fmt::format("{}:/usr/sbin:/usr/bin", path != nullptr ? path : "");
  for (const auto folder : absl::StrSplit(folders, ':', absl::SkipEmpty())) {
    Path candidate = Path(std::string(folder)) / name;
    if (::access(candidate.c_str(), X_OK) == 0) return candidate;
  }
  throw Error("cannot find the program {}; install it", name);
}

std::vector<char*> pointers_to(const std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (const auto& text : strings) pointers.push_back(const_cast<char*>(text.c_str()));
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_with(const std::vector<std::string>& extra) {
  std::vector<std::string> entries = extra;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view key = text.substr(0, text.find('=') + 1);
    if (std::ranges::none_of(extra, [&](const auto& own) { return own.starts_with(key); })) {
      entries.emplace_back(text);
    }
  }
  return entries;
}

[[noreturn, gnu::noinline]] void become(const Command& command, const Path& program,
                                        const std::vector<char*>& argv, const std::vector<char*>& envp,
                                        const UniqueFd& output) {
  ::prctl(PR_SET_PDEATHSIG, command.parent_death_signal);
  // `systemctl kill` sends these to every process of a unit. Only its daemon asks for them.
  for (const int number : {SIGHUP, SIGUSR2}) std::signal(number, SIG_IGN);
  sigset_t none;
  sigemptyset(&none);
  ::sigprocmask(SIG_SETMASK, &none, nullptr);
  if (output) {
    ::dup2(output.get(), STDOUT_FILENO);
    ::dup2(output.get(), STDERR_FILENO);
  }
  // Asio opens sockets without O_CLOEXEC. A descriptor meant for the child is dup2()ed in before_exec.
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  if (command.before_exec) command.before_exec();
  ::execve(program.c_str(), argv.data(), envp.data());
  ::_exit(127);
}

}  // namespace

Process::Process(const Command& command) {
  const Path program = find_program(command.arguments.at(0));
  const auto environment = environment_with(command.environment);
  const auto argv = pointers_to(command.arguments);
  const auto envp = pointers_to(environment);
  UniqueFd output;
  if (command.output) {
    output.reset(check_errno(::open(command.output->c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                             "open " + command.output->string()));
  }

  // fork() would copy the page tables, holding up every thread, and leave each page to fault at its next
  // write.
  const pid_t child =
      ::vfork();  // NOLINT(clang-analyzer-security.insecureAPI.vfork,bugprone-unsafe-functions)
  if (child == 0) become(command, program, argv, envp, output);  // NOLINT(clang-analyzer-unix.Vfork)
  pid_ = check_errno(child, "start " + program.string());
}

Process::Process(Process&& other) noexcept
    : pid_(std::exchange(other.pid_, -1)), exit_code_(other.exit_code_) {}

Process& Process::operator=(Process&& other) noexcept {
  std::swap(pid_, other.pid_);
  std::swap(exit_code_, other.exit_code_);
  return *this;
}

Process::~Process() {
  signal(SIGKILL);
  reap(0);
}

void Process::signal(int number) const {
  if (pid_ > 0 && !exit_code_) ::kill(pid_, number);
}

std::optional<int> Process::poll() {
  return reap(WNOHANG);
}

int Process::wait() {
  return reap(0).value_or(-1);
}

std::optional<int> Process::reap(int flags) {
  if (pid_ <= 0 || exit_code_) return exit_code_;
  int status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(pid_, &status, flags)) == pid_) {
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return exit_code_;
}

void drop_capabilities() {
  __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
  std::array<__user_cap_data_struct, 2> none{};
  check_errno(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), "give up new privileges");
  check_errno(::syscall(SYS_capset, &header, none.data()), "give up capabilities");
}

void hold_signals(bool held) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGHUP, SIGINT, SIGTERM, SIGUSR2}) sigaddset(&signals, number);
  ::pthread_sigmask(held ? SIG_BLOCK : SIG_UNBLOCK, &signals, nullptr);
}

void replace_process(const Path& program, const std::vector<int>& kept) {
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  for (const int descriptor : kept) ::fcntl(descriptor, F_SETFD, 0);
  std::vector<std::string> arguments = absl::StrSplit(read_file("/proc/self/cmdline"), '\0');
  arguments.pop_back();
  ::execv(program.c_str(), pointers_to(arguments).data());
  throw Error("cannot run {}: {}", program.string(), std::generic_category().message(errno));
}

Finished run(Command command) {
  const UniqueFd capture(check_errno(::memfd_create("output", MFD_CLOEXEC), "capture a program's output"));
  command.output = fmt::format("/proc/self/fd/{}", capture.get());
  const int exit_code = Process(command).wait();
  return {exit_code, read_file(*command.output)};
}

std::string run_checked(const Command& command) {
  Finished finished = run(command);
  if (finished.exit_code != 0) {
    absl::StripAsciiWhitespace(&finished.output);
    throw Error("`{}` exited with {}: {}", fmt::join(command.arguments, " "), finished.exit_code,
                finished.output);
  }
  return std::move(finished.output);
}

}  // namespace seawall
