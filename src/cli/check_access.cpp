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

bool passes_test(const Words& sandbox, const char* test, const Path& file) {
  Words command{"systemd-run", "--quiet", "--wait", "--collect"};
  for (const std::string& setting : sandbox) command.push_back("--property=" + setting);
  command.insert(command.end(), {"test", test, absl::StrReplaceAll(file.string(), {{"$", "$$"}})});
  return run({command}).exit_code == 0;
}

std::vector<Path> files_read_by(const identity::Profile& profile, const config::Member& self) {
  const config::MeshConfig& mesh = profile.mesh;
  std::vector<Path> files{std::filesystem::directory_iterator(profile.folder), {}};
  const auto add = [&](const std::optional<Path>& file) {
    if (file) files.push_back(profile.folder / *file);
  };
  if (const config::Site* site = mesh.find_site(self.id)) {
    for (const auto& neighbour : site->neighbours) add(neighbour.bgp.password_file);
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

/// For a file that is yet to be made, its folder.
std::vector<Path> files_written_by(const identity::Profile& profile, const config::Member& self) {
  if (self.role != config::Role::gateway) return {};
  std::vector<Path> files{"/dev/net/tun"};
  if (const auto& name = profile.mesh.gateway.access_log) {
    const Path log = node::Directories().state / *name;
    files.push_back(exists(log) ? log : log.parent_path());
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
    if (passes_test(sandbox, "-r", file)) continue;
    findings.push_back({Finding::Level::error, "files",
                        fmt::format("the user seawall cannot read {} in the unit {}", file.string(), unit),
                        "give it and its folders to the group seawall, outside /home, /root and /tmp"});
  }
  for (const Path& file : files_written_by(profile, self)) {
    if (passes_test(sandbox, "-w", file)) continue;
    findings.push_back(
        {Finding::Level::error, "files",
         fmt::format("the user seawall cannot write to {} in the unit {}", file.string(), unit),
         "let it write there; a log outside /var/log/seawall also needs ReadWritePaths="});
  }
  return findings;
}

}  // namespace seawall::cli
