#include "cli/check_access.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include "base/process.hpp"
#include "node/node.hpp"

namespace seawall::cli {
namespace {

using filter::Finding;
using Words = std::vector<std::string>;

constexpr const char* kTun = "/dev/net/tun";

/// The settings that decide which files a unit can open, with the operator's drop-ins. None if it is absent.
Words sandbox_of(const std::string& unit) {
  const auto show = [&](const char* properties) {
    return run_checked({{"systemctl", "show", "--property", properties, unit}});
  };
  if (!std::filesystem::exists("/run/systemd/system") || show("LoadState") != "LoadState=loaded\n") return {};
  return absl::StrSplit(
      show("User,Group,SupplementaryGroups,ProtectSystem,ProtectHome,PrivateTmp,ReadWritePaths,"
           "InaccessiblePaths,BindPaths,BindReadOnlyPaths,StateDirectory,StateDirectoryMode,"
           "LogsDirectory,LogsDirectoryMode"),
      '\n', [](absl::string_view line) { return !line.empty() && line.back() != '='; });
}

bool succeeds_in(const Words& sandbox, const Words& trial) {
  // The start of a oneshot unit is awaited. --wait would need D-Bus, which a server may lack.
  Words command{"systemd-run", "--quiet", "--service-type=oneshot", "--collect"};
  for (const std::string& setting : sandbox) command.push_back("--property=" + setting);
  for (const std::string& word : trial) command.push_back(absl::StrReplaceAll(word, {{"$", "$$"}}));
  return run({command}).exit_code == 0;
}

std::vector<Path> files_read_by(const identity::Profile& profile, const config::Member& self) {
  const config::MeshConfig& mesh = profile.mesh;
  std::vector<Path> files{std::filesystem::directory_iterator(profile.folder), {}};
  const auto add = [&](const std::optional<Path>& file) {
    if (file) files.push_back(profile.folder / *file);
  };
  if (const config::Machine* machine = mesh.find_machine(self.id)) {
    for (const auto& neighbour : machine->neighbours) add(neighbour.bgp.password_file);
  }
  if (self.role == config::Role::gateway) {
    for (const auto& service : mesh.services) {
      if (service.tls) files.insert(files.end(), {service.tls->certificate, service.tls->key});
      if (service.tls) add(service.tls->client_ca);
    }
    for (const auto& [name, settings] : mesh.gateway.services) {
      add(settings.tls_ca);
      add(settings.keys.former_client_ca);
    }
  }
  std::erase_if(files, [](const Path& file) { return !is_regular_file(file); });
  std::ranges::sort(files);
  files.erase(std::ranges::unique(files).begin(), files.end());
  return files;
}

/// Writes nothing. Permission is not enough: a folder, or the socket behind /dev/stdout, cannot be opened.
bool can_write(const Words& sandbox, const Path& file) {
  if (!exists(file) && file != kTun) return succeeds_in(sandbox, {"test", "-w", file.parent_path()});
  return succeeds_in(sandbox, {"dd", "count=0", "conv=notrunc,nocreat", "oflag=append,nonblock",
                               "status=none", "of=" + file.string()});
}

std::vector<Path> files_written_by(const identity::Profile& profile, const config::Member& self) {
  if (self.role != config::Role::gateway) return {};
  std::vector<Path> files{kTun};
  if (const auto& name = profile.mesh.gateway.access_log) {
    const Path log = node::Directories().state / *name;
    // The unit makes its runtime folder. A trial that did so would delete it under a running daemon.
    if (log.parent_path() != node::Directories().runtime) files.push_back(log);
  }
  return files;
}

}  // namespace

std::vector<Finding> check_access(const identity::Profile& profile, const config::Member& self) {
  if (::geteuid() != 0 || profile.folder != node::Directories().config) return {};
  const std::string unit = fmt::format("seawall-{}", config::to_string(self.role));
  const Words sandbox = sandbox_of(unit);
  if (sandbox.empty()) return {};

  std::vector<Finding> findings;
  for (const Path& file : files_read_by(profile, self)) {
    if (succeeds_in(sandbox, {"test", "-r", file})) continue;
    findings.push_back({Finding::Level::error, "files",
                        fmt::format("the user seawall cannot read {} in the unit {}", file.string(), unit),
                        "give it and its folders to the group seawall, outside /home, /root and /tmp"});
  }
  for (const Path& file : files_written_by(profile, self)) {
    if (can_write(sandbox, file)) continue;
    findings.push_back(
        {Finding::Level::error, "files",
         fmt::format("the user seawall cannot write to {} in the unit {}", file.string(), unit),
         "name a file that it may write; a log outside /var/log/seawall also needs ReadWritePaths="});
  }
  return findings;
}

}  // namespace seawall::cli
