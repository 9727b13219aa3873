// The commands that leave a lab running, and end it.
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include "lab/cli/commands.hpp"
#include "lab/cli/launch.hpp"
#include "lab/world/host/lab_directory.hpp"

namespace seawall::lab::cli {
namespace {

constexpr Duration kDownPatience = 60s;

struct Up : Launch {
  bool play = false;
  double hours = 12;
  std::uint16_t application_port = 0;
};

run::LabOptions options_for(Up up) {
  if (up.file.empty()) up.overrides.insert(up.overrides.begin(), "sites.count=8");
  run::LabOptions options = up.load();
  options.interactive = true;
  if (!up.play) {
    options.scenario.attacks.clear();
    options.scenario.events.clear();
    options.scenario.rules = {.initial = 0, .changes_per_s = 0};
  }
  return options;
}

void redirect_output(int fd) {
  (void)std::fflush(nullptr);
  ::dup2(fd, STDOUT_FILENO);
  ::dup2(fd, STDERR_FILENO);
}

int stay_up(const Up& up, run::LabOptions options, const UniqueFd& ready) {
  const UniqueFd nowhere(::open("/dev/null", O_RDWR | O_CLOEXEC));
  ::dup2(nowhere.get(), STDIN_FILENO);
  return up.start(std::move(options), [&](run::Lab& lab) {
    lab.introduce();
    lab.start_mesh();
    if (up.play) lab.start_clients();
    lab.begin();
    lab.wait_for_operator();
    const std::string which = up.lab == kDefaultLab ? "" : " --lab " + up.lab;
    lab.say(
        fmt::format("Try:  seawall-lab exec{0} -- sh -c 'curl --cacert $SEAWALL_CA $SEAWALL_URL'\n"
                    "      seawall-lab ctl{0} -- status\n"
                    "It runs until `seawall-lab down{0}`, or for {1:g} hours.",
                    which, up.hours));
    redirect_output(nowhere.get());
    ::eventfd_write(ready.get(), 1);
    lab.play_until(lab.zero() + from_seconds(up.hours * 3600));
    return 0;
  });
}

/// Shows what the lab prints until it is ready or has failed, and passes Ctrl-C on.
int watch_start(pid_t lab, const UniqueFd& output, const UniqueFd& ready, const sigset_t& interrupts) {
  for (off_t shown = 0;;) {
    const timespec step{.tv_nsec = 50'000'000};
    if (const int number = ::sigtimedwait(&interrupts, nullptr, &step); number > 0) ::kill(lab, number);
    eventfd_t count = 0;
    int status = 0;
    const bool is_ready = ::eventfd_read(ready.get(), &count) == 0;
    const bool has_ended = ::waitpid(lab, &status, WNOHANG) == lab;

    std::array<char, 4096> text{};
    for (ssize_t bytes = 0; (bytes = ::pread(output.get(), text.data(), text.size(), shown)) > 0;
         shown += bytes) {
      (void)std::fwrite(text.data(), 1, bytes, has_ended ? stderr : stdout);
    }
    (void)std::fflush(stdout);
    if (has_ended) return WIFEXITED(status) ? WEXITSTATUS(status) : kInvalidRun;
    if (is_ready) return 0;
  }
}

int bring_up(const Up& up) {
  run::LabOptions options = options_for(up);
  // The lab outlives the caller, so it must hold none of its files.
  ::close_range(STDERR_FILENO + 1, ~0U, 0);
  if (up.application_port != 0) options.own_application = run::OwnApplication::find(up.application_port);
  const UniqueFd output(check_errno(::memfd_create("output", MFD_CLOEXEC), "hold the lab's output"));
  const UniqueFd ready(check_errno(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an eventfd"));
  sigset_t interrupts;
  sigemptyset(&interrupts);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&interrupts, number);
  ::sigprocmask(SIG_BLOCK, &interrupts, nullptr);

  const pid_t lab = check_errno(::fork(), "start the lab");
  if (lab != 0) return watch_start(lab, output, ready, interrupts);
  ::setsid();
  redirect_output(output.get());
  return stay_up(up, std::move(options), ready);
}

int take_down(const std::string& name) {
  const Instant deadline = Clock::now() + kDownPatience;
  if (const auto supervisor = world::LabDirectory::supervisor_of(name)) {
    check_errno(::kill(*supervisor, SIGTERM), "end the lab");
    ::kill(*supervisor, SIGCONT);
    while (world::LabDirectory::supervisor_of(name) == supervisor) {
      if (Clock::now() > deadline) throw Error("the lab {} (process {}) does not end", name, *supervisor);
      std::this_thread::sleep_for(20ms);
    }
    fmt::print("The lab {} is down.\n", name);
  } else {
    fmt::print("No lab named {} was running.\n", name);
  }
  world::LabDirectory::remove_dead_labs();
  return 0;
}

}  // namespace

void add_up(CLI::App& app) {
  CLI::App& start = *app.add_subcommand("up", "Start a mesh and leave it running");
  const auto up = std::make_shared<Up>();
  start.add_option("FILE", up->file, "A scenario that gives the mesh and its internet; without one, 8 sites");
  up->add_options(start);
  add_lab_option(start, up->lab);
  CLI::Option* play =
      start.add_flag("--play", up->play, "Also run the scenario's clients, rule changes, attacks and events");
  start
      .add_option("--application", up->application_port,
                  "Protect your own HTTP server, at this port of 127.0.0.1")
      ->type_name("PORT")
      ->check(CLI::Range(1, 65535))
      ->excludes(play);
  start.add_option("--out", up->out, "Keep the logs here; otherwise they go with the lab");
  start.add_option("--hours", up->hours, "When it ends by itself")
      ->check(CLI::Range(0.001, 720.0))
      ->capture_default_str();
  on_command(start, [up] { return bring_up(*up); });

  CLI::App& end = *app.add_subcommand("down", "End a lab, and remove what it and any killed lab left");
  const auto name = std::make_shared<std::string>();
  add_lab_option(end, *name);
  on_command(end, [name] { return take_down(*name); });
}

}  // namespace seawall::lab::cli
