#include "store/disk.hpp"

#include <spdlog/spdlog.h>

#include <sstream>

#include "mesh/mesh.hpp"
#include "store/marks.hpp"
#include "store/write_ahead_log.hpp"

namespace seawall::store {
namespace {

namespace fs = std::filesystem;

constexpr std::uint32_t kFileFormat = 1;
constexpr const char* kEpochFile = "epoch";

/// Zero, as on the oldest of disks, if the file is missing, damaged or another mesh's.
Epoch load(const Path& file, std::uint64_t authority) {
  if (!exists(file)) return {};
  const auto stored = mesh::decode<wire::StoredEpoch>(as_bytes(read_file(file)));
  const bool is_whole =
      stored && stored->format() == kFileFormat && from_wire(stored->epoch()) == from_wire(stored->copy());
  return is_whole && stored->authority() == authority ? from_wire(stored->epoch()) : Epoch{};
}

void save(const Path& file, Epoch epoch, std::uint64_t authority) {
  wire::StoredEpoch stored;
  stored.set_format(kFileFormat);
  stored.set_authority(authority);
  *stored.mutable_epoch() = *stored.mutable_copy() = to_wire(epoch);
  write_file(file, stored.SerializeAsString());
}

void label(const Path& data, Epoch epoch, std::uint64_t authority) {
  create_directories(data);
  permissions(data, fs::perms::owner_all);
  save(data / kEpochFile, epoch, authority);
}

std::uintmax_t size_of(const Path& folder) {
  std::uintmax_t bytes = 0;
  for (const auto& entry : fs::recursive_directory_iterator(folder))
    bytes += entry.is_regular_file() ? entry.file_size() : 0;
  return bytes;
}

}  // namespace

Disk::Disk(const Path& state, std::uint64_t authority)
    : authority_(authority),
      promise_(state / "store-promise"),
      data_(state / "etcd"),
      former_(state / "etcd.former"),
      replaced_(state / "etcd.replaced"),
      discarded_(state / "etcd.discarded"),
      peers_file_(state / "store-peers") {
  std::istringstream numbers(exists(peers_file_) ? read_file(peers_file_) : "");
  for (config::NodeId peer; numbers >> peer.value;) peers_.insert(peer);
}

void Disk::note_peers(std::set<config::NodeId> peers) {
  if (peers == peers_) return;
  std::string lines;
  for (const config::NodeId peer : peers) lines += fmt::format("{}\n", peer.value);
  write_file(peers_file_, lines);
  peers_ = std::move(peers);
}

Epoch Disk::promised() const {
  return std::max(load(promise_, authority_), load(data_ / kEpochFile, authority_));
}

bool Disk::former_counts() const {
  return exists(former_) && !log_gives_vote(data_);
}

Extent Disk::extent() const {
  const Path& folder = former_counts() ? former_ : data_;
  const LogPosition log = read_log_position(folder);
  return log == LogPosition{} ? Extent{} : Extent{load(folder / kEpochFile, authority_), log};
}

bool Disk::is_foreign() const {
  const Path file = (former_counts() ? former_ : data_) / kEpochFile;
  const auto stored =
      exists(file) ? mesh::decode<wire::StoredEpoch>(as_bytes(read_file(file))) : std::nullopt;
  return stored && stored->authority() != authority_;
}

void Disk::promise(Epoch epoch) const {
  save(promise_, epoch, authority_);
}

void Disk::prepare_to_resume(Epoch epoch) const {
  recover();
  if (read_log_position(data_) == LogPosition{}) discard(data_);
  commit_whole_log(data_);
  label(data_, epoch, authority_);
}

void Disk::prepare_to_join(Epoch epoch) const {
  recover();
  // Without room for both, the copy would never end.
  for (const Path& folder : {replaced_, data_}) {
    if (exists(data_) && fs::space(data_).available < 2 * size_of(data_)) discard(folder);
  }
  create_directories(data_);
  rename(data_, former_);
  label(data_, epoch, authority_);
}

void Disk::clear() const {
  recover();
  set_aside(data_);
}

void Disk::recover() const {
  if (!former_counts()) return finish_join();
  discard(data_);
  rename(former_, data_);
}

void Disk::finish_join() const {
  const auto founding = [&](const Path& folder) { return load(folder / kEpochFile, authority_).founded_ms; };
  founding(former_) == founding(data_) ? discard(former_) : set_aside(former_);
}

void Disk::set_aside(const Path& folder) const {
  if (read_log_position(folder) == LogPosition{}) return discard(folder);
  discard(replaced_);
  rename(folder, replaced_);
  spdlog::warn("the store that this disk held is now in {}", replaced_.string());
}

/// A crash must not leave half of it under its name.
void Disk::discard(const Path& folder) const {
  remove_all(discarded_);
  if (exists(folder)) rename(folder, discarded_);
  remove_all(discarded_);
}

}  // namespace seawall::store
