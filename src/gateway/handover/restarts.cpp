#include "gateway/handover/restarts.hpp"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>

#include <boost/asio/io_context.hpp>
#include <fstream>

#include "base/error.hpp"
#include "gateway/gateway.hpp"
#include "gateway/supervisor/setup.hpp"
#include "identity/account_key.hpp"
#include "identity/profile.hpp"
#include "node/restart_check.hpp"

namespace seawall::gateway {

namespace {

constexpr Duration kCheckPatience = 30s;

/// Of the gateway that has started this check, which passes on only its --config.
Path runtime_of_parent(Path runtime) {
  std::ifstream words(fmt::format("/proc/{}/cmdline", ::getppid()));
  for (std::string before, word; std::getline(words, word, '\0'); before = word) {
    if (before == "--runtime") runtime = word;
    if (word.starts_with("--runtime=")) runtime = word.substr(word.find('=') + 1);
  }
  return runtime;
}

}  // namespace

void check_as_successor(const node::Directories& directories, int format) {
  if (format != kLegacyFormat)
    throw InputError("version {} cannot take over these connections; restart the service instead",
                     node::version());
  const identity::Profile profile = identity::Profile::load(directories.config);
  ledger::Keyring::load(directories.config / identity::files::kLedgerKey);
  identity::read_account_key(directories.config);
  TlsContexts contexts;
  for (const config::Service& service : profile.mesh.services)
    load_service(profile.mesh, service, directories.config, contexts);
  ServerTable::look_ahead(profile.mesh, config::node_id(profile.self.name),
                          runtime_of_parent(directories.runtime) / "servers", kCheckPatience * 2 / 3);
}

Restarts::Restarts(node::Node& node, Supervisor& supervisor, flows::GatewayEnd& tunnels,
                   const rollout::GatewayEnd& rules, Path program, std::optional<Legacy> legacy)
    : node_(node),
      supervisor_(supervisor),
      rules_(rules),
      program_(std::move(program)),
      inheritance_(node, supervisor, tunnels, std::move(legacy)),
      departure_(node, supervisor, tunnels, rules, std::bind_front(&Restarts::fail, this)),
      timer_(node.loop(), std::bind_front(&Restarts::follow_check, this)),
      signal_(node.loop(), SIGUSR2) {
  node.add_status("restart", [this] { return status(); });
  node.add_need("the end of its restart", [this] { return !is_under_way(); });
  node.api().add_json("POST", "/v1/restart", [this](const http::Request&) {
    begin();
    return status();
  });
  await_signal();
}

void Restarts::await_signal() {
  signal_.async_wait([this](const boost::system::error_code& error, int) {
    if (error) return;
    try {
      begin();
    } catch (const Error& refusal) {
      spdlog::error("{}", refusal.what());
    }
    await_signal();
  });
}

bool Restarts::is_under_way() const {
  return is_preparing_ || check_ || departure_.is_under_way() || inheritance_.is_under_way();
}

http::Json Restarts::status() const {
  return {{"run", fmt::format("{:016x}", node_.mesh().run().value)},
          {"handing_over", is_under_way()},
          {"handover_error", error_}};
}

void Restarts::begin() {
  if (is_stopping_) throw InputError("not restarting: the gateway is stopping");
  if (is_under_way()) throw InputError("not restarting: a restart is under way");
  if (rules_.is_irreplaceable(Departure::kLongestElection))
    throw InputError("not restarting: {}", Departure::kNoLeader);
  if (::access(program_.c_str(), X_OK) != 0)
    throw InputError("not restarting: cannot run {}", program_.string());
  const std::optional<identity::Profile> fresh = node::check_restart(node_.profile());
  error_.clear();
  fresh ? check_profile(*fresh) : check_program();
}

void Restarts::check_profile(const identity::Profile& fresh) {
  // A reload refuses a new ledger.key, so a restart is the only way to one.
  if (!supervisor_.ledger().has_new_secret()) {
    try {
      node_.check_reload(fresh);
    } catch (const Error& refusal) {
      throw InputError("{}. To go ahead all the same, restart its service", refusal.what());
    }
  }
  is_preparing_ = true;
  supervisor_.prepare(fresh, [this](const std::string& error) {
    if (std::exchange(is_preparing_, false)) error.empty() ? check_program() : fail(error);
  });
}

void Restarts::check_program() {
  check_output_.reset(check_errno(::memfd_create("output", MFD_CLOEXEC), "capture a program's output"));
  check_.emplace(Command{.arguments = {program_, "--config", node_.directories().config, kSuccessorCommand,
                                       std::to_string(kLegacyFormat)},
                         .output = fmt::format("/proc/self/fd/{}", check_output_.get())});
  check_deadline_ = Clock::now() + kCheckPatience;
  timer_.set(Clock::now());
}

void Restarts::follow_check(Instant now) {
  if (!check_) return;
  const std::optional<int> code = check_->poll();
  if (!code && now < check_deadline_) return timer_.set(now + 20ms);
  check_.reset();
  if (code == 0) {
    spdlog::info("handing over to {}", program_.string());
    return departure_.begin();
  }
  const std::string said = read_file(fmt::format("/proc/self/fd/{}", check_output_.get()));
  fail(fmt::format("{} could not take over: {:.500}", program_.string(), said));
}

void Restarts::fail(std::string why) {
  error_ = std::move(why);
  absl::StripAsciiWhitespace(&error_);
  spdlog::error("not restarting: {}", error_);
}

void Restarts::give_way_to(std::function<void()> drain) {
  is_stopping_ = true;
  if (std::exchange(is_preparing_, false) || check_ || departure_.is_under_way())
    error_ = "it was told to stop";
  check_.reset();
  if (departure_.give_up()) inheritance_.when_over(std::move(drain));
}

std::optional<Legacy> Restarts::take_legacy() {
  std::optional<Legacy> legacy = departure_.take_legacy();
  if (legacy && is_stopping_) ::raise(SIGTERM);
  return legacy;
}

}  // namespace seawall::gateway
