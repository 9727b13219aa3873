#include "proxy/unconfirmed/orphan_file.hpp"

#include <fmt/format.h>

#include <fstream>

#include "base/boot_id.hpp"

namespace seawall::proxy {
namespace {

/// A time that is too early costs only a question to the application.
constexpr Duration kTimeSlack = 10s;

std::string boot_word() {
  return "boot-" + boot_id();
}

std::string to_text(const OrphanFile::Connections& connections) {
  std::string lines = boot_word() + "\n";
  for (const auto& [connection, expiry] : connections) {
    lines += fmt::format("{} {} {}\n", connection.first.to_string(), connection.second.to_string(),
                         expiry.time_since_epoch() / 1ms);
  }
  return lines;
}

}  // namespace

OrphanFile::Connections OrphanFile::read(const Path& file) {
  std::ifstream lines(file);
  std::string boot;
  lines >> boot;
  const bool has_rebooted = boot != boot_word();
  Connections connections;
  std::uint64_t expiry_ms = 0;
  for (std::string own, peer; lines >> own >> peer >> expiry_ms;) {
    const Connection connection(Endpoint::parse(own).value_or(Endpoint()),
                                Endpoint::parse(peer).value_or(Endpoint()));
    connections[connection] = has_rebooted ? Instant() : Instant(std::chrono::milliseconds(expiry_ms));
  }
  return connections;
}

OrphanFile::OrphanFile(Loop& loop, Path file)
    : file_(loop, std::move(file)), saved_(std::make_shared<Connections>(read(file_.path()))) {}

void OrphanFile::save(std::shared_ptr<const Connections> connections) {
  const auto is_alike = [](const auto& present, const auto& saved) {
    return present.first == saved.first && present.second < saved.second + kTimeSlack;
  };
  if (std::ranges::equal(*connections, *saved_, is_alike)) return;
  saved_ = std::move(connections);
  file_.save(to_text(*saved_));
}

}  // namespace seawall::proxy
