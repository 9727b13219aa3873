// Joins a file that a gRPC stream carries in many messages, and searches the archives in it. The file is in
// the longest field of the message in which an archive begins, and in that same field of the later ones.
#pragma once

#include "proxy/hiding/archive_search.hpp"

namespace seawall::proxy {

class StreamedFile {
 public:
  StreamedFile(const Hider& hider, const Viewer& viewer) : archives_(hider, viewer) {}

  /// Takes a whole message, and the first step. It must not be busy. False as for ArchiveSearch::step.
  [[nodiscard]] bool add(std::string_view message);
  [[nodiscard]] bool step() { return search({}); }
  [[nodiscard]] const ArchiveSearch& archives() const { return archives_; }

 private:
  bool search(std::string piece);

  ArchiveSearch archives_;
  std::vector<std::uint32_t> tags_;  // of the field, from the outermost; none if messages are bare bytes
};

}  // namespace seawall::proxy
