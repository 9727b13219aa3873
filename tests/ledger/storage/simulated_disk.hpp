// A Disk in memory that knows what has been synced, and so what a power cut could leave.
#pragma once

#include <functional>

#include "base/random.hpp"
#include "ledger/storage/disk.hpp"

namespace seawall::ledger::storage {

class SimulatedDisk final : public Disk {
  struct Inode {
    std::string bytes;
    std::string synced;
    std::optional<size_t> bad_sector;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

 public:
  using Image = std::map<std::string, std::string>;

  /// Called before every write, sync and change of names. It may throw.
  std::function<void()> before_change = [] {};
  std::uint64_t capacity = 1 << 30;
  std::uint64_t used_by_others = 0;
  int times_set_aside = 0;

  explicit SimulatedDisk(const Image& image = {}) {
    for (const auto& [name, bytes] : image) names_[name] = std::make_shared<Inode>(Inode{bytes, bytes});
    synced_names_ = names_;
  }

  [[nodiscard]] Image image() const {
    Image image;
    for (const auto& [name, inode] : names_) image[name] = inode->bytes;
    return image;
  }

  /// Any of the changes of names since their last sync, and any sectors of what was written since a file's.
  [[nodiscard]] Image after_power_cut(Random& random) const {
    const double kept = std::array{0.0, 0.5, 0.9, 1.0}.at(random.below(4));
    Names names = synced_names_;
    for (const auto& change : name_changes_) {
      if (random.chance(kept)) change(names);
    }
    Image image;
    for (const auto& [name, inode] : names) image[name] = torn(*inode, kept, random);
    return image;
  }

  /// Reads of those 512 bytes fail from now on.
  void spoil(const std::string& name, size_t offset) { names_.at(name)->bad_sector = offset / 512; }

  Listing list() override {
    Listing listing;
    for (const auto& [name, inode] : names_) listing[name] = inode->bytes.size();
    return listing;
  }

  std::unique_ptr<File> open(const std::string& name) override {
    return names_.contains(name) ? std::make_unique<OpenFile>(*this, names_[name]) : nullptr;
  }

  std::unique_ptr<File> create(const std::string& name) override {
    change_names([name, inode = std::make_shared<Inode>()](Names& names) { names[name] = inode; });
    return open(name);
  }

  void rename(const std::string& from, const std::string& to) override {
    change_names([=, inode = names_.at(from)](Names& names) {
      names.erase(from);
      names[to] = inode;
    });
  }

  void remove(const std::string& name) override {
    change_names([name](Names& names) { names.erase(name); });
  }

  void sync_names() override {
    before_change();
    synced_names_ = names_;
    name_changes_.clear();
  }

  void set_aside() override {
    change_names([](Names& names) { names.clear(); });
    ++times_set_aside;
  }

  Space space() override {
    std::uint64_t used = used_by_others;
    for (const auto& [name, inode] : names_) used += inode->bytes.size();
    return {capacity, capacity - std::min(capacity, used)};
  }

  [[nodiscard]] Path path() const override { return "simulated"; }

 private:
  class OpenFile final : public File {
   public:
    OpenFile(SimulatedDisk& disk, std::shared_ptr<Inode> inode) : disk_(disk), inode_(std::move(inode)) {}

    [[nodiscard]] bool read(std::uint64_t offset, std::span<std::byte> out) const override {
      if (out.empty()) return true;
      if (offset > size() || out.size() > size() - offset) return false;
      if (inode_->bad_sector >= offset / 512 && inode_->bad_sector <= (offset + out.size() - 1) / 512)
        throw DiskError("input/output error");
      inode_->bytes.copy(reinterpret_cast<char*>(out.data()), out.size(), offset);
      return true;
    }

    void write(std::uint64_t offset, std::span<const std::byte> bytes) override {
      disk_.before_change();
      const size_t count = std::min(bytes.size(), size() - offset + disk_.space().available);
      inode_->bytes.replace(offset, count, reinterpret_cast<const char*>(bytes.data()), count);
      if (count < bytes.size()) throw DiskError("no space left on device");
    }

    void sync() override {
      disk_.before_change();
      inode_->synced = inode_->bytes;
    }

    [[nodiscard]] std::uint64_t size() const override { return inode_->bytes.size(); }

   private:
    SimulatedDisk& disk_;
    std::shared_ptr<Inode> inode_;
  };

  static std::string torn(const Inode& inode, double kept, Random& random) {
    constexpr size_t kSector = 512;
    if (inode.bytes == inode.synced) return inode.synced;
    const size_t growth = inode.bytes.size() - inode.synced.size();
    std::string bytes = inode.synced;
    bytes.resize(bytes.size() + (random.chance(kept) ? growth : random.below(growth + 1)),
                 random.chance(0.5) ? '\0' : '\xa5');
    for (size_t at = 0; at < bytes.size(); at += kSector) {
      if (random.chance(kept)) inode.bytes.copy(&bytes[at], std::min(kSector, bytes.size() - at), at);
    }
    return bytes;
  }

  void change_names(std::function<void(Names&)> change) {
    before_change();
    change(names_);
    name_changes_.push_back(std::move(change));
  }

  Names names_;
  Names synced_names_;
  std::vector<std::function<void(Names&)>> name_changes_;
};

}  // namespace seawall::ledger::storage
