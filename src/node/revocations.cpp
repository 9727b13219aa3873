#include "node/revocations.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <iterator>

namespace seawall::node {

using config::Role;

Revocations::Revocations(Loop& loop, mesh::Mesh& mesh, identity::Profile& profile, const Path& state,
                         std::function<void()> on_change)
    : loop_(loop),
      mesh_(mesh),
      profile_(profile),
      on_change_(std::move(on_change)),
      file_(loop, absolute(state) / "revoked") {
  std::ifstream saved(file_.path());
  remembered_ = {std::istream_iterator<std::string>(saved), std::istream_iterator<std::string>()};
  check(profile);
  mesh.on_session([this](const mesh::Peer& peer) { tell(peer); });
  mesh.on_receive(mesh::Topic::revocations, std::bind_front(&Revocations::hear, this));
}

void Revocations::check(const identity::Profile& fresh) const {
  if (!remembered_.contains(fresh.self.serial)) return;
  throw InputError("the certificate in {} was revoked; replace it with `seawall init --renew {}`",
                   fresh.folder.string(), fresh.self.name);
}

bool Revocations::take_up() {
  const Serials& listed = profile_.revoked_serials;
  const size_t known = remembered_.size();
  remembered_.insert(listed.begin(), listed.end());
  if (remembered_.size() > known && !profile_.is_standby)
    file_.save(fmt::format("{}\n", fmt::join(remembered_, "\n")));

  own_.Clear();
  for (const std::string& serial : remembered_)
    listed.contains(serial) ? own_.add_listed(serial) : own_.add_forgotten(serial);
  if (own_.forgotten_size() > 0) {
    spdlog::warn("{} has lost serials that stay revoked. Add them to that of the authority: {}",
                 identity::files::kRevoked, fmt::join(own_.forgotten(), " "));
  }
  for (const Role role : {Role::site, Role::gateway, Role::controller}) {
    for (const mesh::Peer& peer : mesh_.peers(role)) tell(peer);
  }
  return amend_profile();
}

// A node that has left the mesh may have been stolen, so its word goes with it.
bool Revocations::amend_profile() {
  std::erase_if(heard_, [&](const auto& entry) { return profile_.mesh.find_member(entry.first) == nullptr; });
  Serials of_anyone = remembered_;
  Serials of_users;
  for (const auto& [id, word] : heard_) {
    of_users.insert(word.listed().begin(), word.listed().end());
    const bool is_controller = profile_.mesh.find_member(id)->role == Role::controller;
    (is_controller ? of_anyone : of_users).insert(word.forgotten().begin(), word.forgotten().end());
  }
  profile_.revoked_user_serials = std::move(of_users);
  return std::exchange(profile_.revoked_serials, of_anyone) != of_anyone;
}

void Revocations::hear(const mesh::Peer& from, ByteView payload) {
  auto word = mesh::decode<wire::Revocations>(payload);
  if (!word || from.role == Role::site) return;
  heard_[from.id] = std::move(*word);
  if (amend_profile()) post(loop_, lifetime_.guard(on_change_));
}

// Only controllers take calls from users.
void Revocations::tell(const mesh::Peer& peer) {
  const Role role = profile_.self.role;
  if (role == Role::controller || (role == Role::gateway && peer.role == Role::controller))
    mesh_.send_message(peer.id, mesh::Topic::revocations, as_bytes(own_.SerializeAsString()));
}

}  // namespace seawall::node
