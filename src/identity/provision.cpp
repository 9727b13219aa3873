#include "identity/provision.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/file.h>

#include "base/unique_fd.hpp"
#include "config/key_scope.hpp"
#include "identity/account_key.hpp"
#include "identity/former_names.hpp"
#include "identity/founding_permit.hpp"
#include "identity/profile.hpp"

namespace seawall::identity {
namespace {

namespace fs = std::filesystem;
using config::Role;

void make_private_folder(const Path& folder) {
  if (fs::create_directories(folder)) fs::permissions(folder, fs::perms::owner_all);
}

/// Waits for any other run. Two at once would each rewrite the revocations without the other's.
UniqueFd lock_folder(const Path& out) {
  fs::create_directories(out);
  UniqueFd folder(
      check_errno(::open(out.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + out.string()));
  check_errno(flock(folder.get(), LOCK_EX), "lock " + out.string());
  return folder;
}

std::vector<std::string> slot_names(const config::MeshConfig& mesh) {
  std::vector<std::string> names;
  for (const config::Gateway* gateway : mesh.gateway_slots())
    names.push_back(gateway != nullptr ? gateway->name : "-");
  return names;
}

/// Whether any certificate has been issued there. Until then, a first run that was cut short may begin again.
bool is_mesh(const Path& out) {
  const Path issued = out / kAuthorityFolder / "issued";
  if (exists(issued) && !fs::is_empty(issued)) return true;
  return is_directory(out) && std::ranges::any_of(fs::directory_iterator(out), [](const Path& profile) {
           std::error_code unreadable;
           return exists(profile / files::kAuthority, unreadable) &&
                  exists(profile / files::kMesh, unreadable) && profile.filename() != kAuthorityFolder;
         });
}

/// The secrets that stay with the operator, and a record of every certificate in force.
class Authority {
 public:
  Authority(const Path& out, const std::string& mesh) : folder_(out / kAuthorityFolder) {
    if (is_mesh(out)) {
      require_whole();
    } else {
      create(mesh);
    }
    // Deleting it is how an operator replaces it.
    if (!exists(folder_ / files::kKnockKey)) make_secret(files::kKnockKey);
    write_secret(files::kAccountKey, account_key_in_use());
    pair_ = KeyPair::read(folder_ / "ca");
  }

  [[nodiscard]] std::vector<std::string> holders() const {
    std::vector<std::string> names;
    for (const auto& entry : fs::directory_iterator(folder_ / "issued")) names.push_back(entry.path().stem());
    std::ranges::sort(names);
    return names;
  }

  [[nodiscard]] bool holds_current(const Subject& subject) const {
    return exists(record(subject.name)) &&
           is_current(read_certificate(record(subject.name)).get(), pair_, subject);
  }

  /// Returns whether there was a certificate to revoke.
  bool revoke(const std::string& name) {
    if (!exists(record(name))) return false;
    const Path list = folder_ / files::kRevoked;
    write_file(list,
               read_file(list) + identity_of(read_certificate(record(name)).get()).value().serial + "\n");
    return fs::remove(record(name));
  }

  /// A controller on a snapshot may never have heard of a site that carried payments.
  void note_deletion(const std::string& name) {
    if (!exists(record(name))) return;
    const Identity holder = identity_of(read_certificate(record(name)).get()).value();
    const Path list = folder_ / files::kRevoked;
    if (holder.role == Role::site)
      write_file(list, read_file(list) + holder.serial + kWasTheSite + name + "\n");
  }

  void issue_into(const Path& profile, const Subject& subject) {
    issue(pair_, subject).write(profile / files::kOwnStem);
    write_file(record(subject.name), read_file(profile / (std::string(files::kOwnStem) + ".pem")));
  }

  /// The description as of the last run. The first release left it only in the profiles.
  [[nodiscard]] std::optional<config::MeshConfig> earlier_mesh() const {
    std::vector<Path> folders = {folder_};
    for (const std::string& holder : holders()) folders.push_back(folder_.parent_path() / holder);
    for (const Path& folder : folders) {
      const Path file = folder / files::kMesh;
      if (exists(file)) return config::parse_recorded_mesh(read_file(file), file);
    }
    return std::nullopt;
  }

  /// Checks the change from the earlier description, and gives each gateway the slot that it had.
  void adopt(config::MeshConfig mesh, const std::string& text) {
    FormerNames names;
    if (auto earlier = earlier_mesh()) {
      config::check_key_scopes(*earlier, mesh);
      earlier->recorded_slots = read_slots(folder_);
      mesh.recorded_slots = slot_names(*earlier);
      names = follow_renames(read_former_names(folder_, *earlier), *earlier, mesh);
    }
    write_former_names(folder_, names);
    write_file(folder_ / files::kSlots, absl::StrJoin(slot_names(mesh), "\n") + "\n");
    write_file(folder_ / files::kMesh, text, 0600);
  }

  void share(const char* file, const Path& profile, mode_t mode = 0644) const {
    write_file(profile / file, read_file(folder_ / file), mode);
  }

 private:
  void make_secret(const char* file) const {
    std::array<std::uint8_t, 32> key{};
    fill_secret(key);
    write_secret(file, key);
  }

  void write_secret(const char* file, ByteView key) const {
    write_file(folder_ / file, absl::BytesToHexString(std::string(as_text(key))), 0600);
  }

  [[nodiscard]] AccountKey account_key_in_use() const {
    if (exists(folder_ / files::kAccountKey)) return read_account_key(folder_);
    // A profile comes first, since the ledger.key here may have just been replaced.
    for (const std::string& holder : holders()) {
      const Path profile = folder_.parent_path() / holder;
      if (exists(profile / files::kLedgerKey)) return read_account_key(profile);
    }
    return read_account_key(folder_);
  }

  void create(const std::string& mesh) {
    make_private_folder(folder_);
    fs::create_directories(folder_ / "issued");
    make_authority({mesh, "authority", mesh}).write(folder_ / "ca");
    make_secret(files::kLedgerKey);
    write_file(folder_ / files::kRevoked, "");
    FoundingPermit(folder_.parent_path()).issue();
  }

  /// A new secret or an empty list in place of a lost one would be handed to nodes that have the old.
  void require_whole() const {
    if (!exists(folder_ / "issued") || !exists(folder_ / "ca.key")) {
      throw InputError(
          "{} holds profiles, but {} is missing or not whole. Restore it (a copy of DIR/* leaves it out), or "
          "give an empty folder for a new mesh",
          folder_.parent_path().string(), folder_.string());
    }
    for (const char* file : {files::kAuthority, files::kRevoked, files::kLedgerKey}) {
      if (!exists(folder_ / file))
        throw InputError("{} is missing; copy it back from a gateway's profile", (folder_ / file).string());
    }
  }

  [[nodiscard]] Path record(const std::string& name) const { return folder_ / "issued" / (name + ".pem"); }

  Path folder_;
  KeyPair pair_;
};

struct Holder {
  Subject subject;
  Role role;
};

std::map<std::string, Holder> holders_of(const config::MeshConfig& mesh) {
  std::map<std::string, Holder> holders;
  const auto add = [&](const auto& holder) {
    holders[holder.name] = {{mesh.name, std::string(to_string(holder.role)), holder.name}, holder.role};
  };
  for (const config::Member* member : mesh.members()) add(*member);
  for (const config::User& user : mesh.users) add(user);
  for (const auto& controller : mesh.controllers)
    holders[controller.name].subject.address = controller.address;
  return holders;
}

}  // namespace

Provisioned provision(const Path& description, const Path& out, const std::set<std::string>& renew) {
  return provision_from(read_file(description), description, out, renew);
}

Provisioned provision_from(const std::string& text, const Path& description, const Path& out,
                           const std::set<std::string>& renew) {
  const config::MeshConfig mesh = config::parse_mesh_config(text, description);
  const auto holders = holders_of(mesh);
  for (const std::string& name : renew) {
    if (!holders.contains(name))
      throw InputError("{} has no node or user called {}", description.string(), name);
  }

  const UniqueFd lock = lock_folder(out);
  Provisioned result{.profile_count = holders.size(), .is_new_mesh = !is_mesh(out)};
  Authority authority(out, mesh.name);
  authority.adopt(mesh, text);
  for (const std::string& name : authority.holders()) {
    if (holders.contains(name)) continue;
    authority.note_deletion(name);
    if (authority.revoke(name)) result.revoked.push_back(name);
  }
  for (const auto& [name, holder] : holders) {
    // A profile that was moved to its node keeps its key there; only the shared files are written again.
    make_private_folder(out / name);
    if (!renew.contains(name) && authority.holds_current(holder.subject)) continue;
    if (authority.revoke(name)) result.revoked.push_back(name);
    authority.issue_into(out / name, holder.subject);
    result.issued.push_back(name);
  }
  for (const auto& [name, holder] : holders) {
    write_file(out / name / files::kMesh, text, 0600);
    authority.share(files::kAuthority, out / name);
    authority.share(files::kRevoked, out / name);
    // The name may have had another role.
    const auto share_if = [&](bool is_due, const char* file, mode_t mode) {
      is_due ? authority.share(file, out / name, mode) : void(fs::remove(out / name / file));
    };
    share_if(holder.role == Role::site, files::kSlots, 0644);
    share_if(!is_user(holder.role), files::kKnockKey, 0600);
    share_if(holder.role == Role::gateway, files::kLedgerKey, 0600);
    share_if(holder.role == Role::gateway, files::kAccountKey, 0600);
    share_if(holder.role == Role::gateway, files::kFormerNames, 0644);
  }
  result.fingerprint = fingerprint_of(out / holders.begin()->first);
  return result;
}

}  // namespace seawall::identity
