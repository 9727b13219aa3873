// Puts a spell of GRACEFUL_SHUTDOWN before each planned withdrawal, for the neighbours that ask for one.
#pragma once

#include "announce/announcement.hpp"
#include "base/time.hpp"
#include "config/mesh_config.hpp"

namespace seawall::announce {

class Farewells {
 public:
  struct Heard {
    Announcement announcement;
    std::optional<Instant> leaving_until;
  };
  using HeardByNeighbour = std::map<std::string, Heard>;

  Farewells() = default;
  explicit Farewells(HeardByNeighbour heard) : heard_(std::move(heard)) {}

  /// What to announce now, given what is wanted. `holding` says whether neighbours hear any of it.
  Announcements soften(const config::Machine& site, Announcements wanted, bool holding, Instant now);
  /// When the answer will next change by itself.
  [[nodiscard]] std::optional<Instant> next_end() const;
  [[nodiscard]] const HeardByNeighbour& heard() const { return heard_; }

 private:
  HeardByNeighbour heard_;
};

}  // namespace seawall::announce
