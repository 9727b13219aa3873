// A network stack of our own. It has no name and lives only as long as something holds it, so it cannot
// be left behind. Its only devices are TUN and TAP, whose far ends are descriptors of this process: no link
// leads to the host's network.
#pragma once

#include <sys/socket.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/unique_fd.hpp"

namespace seawall {

enum class Framing : std::uint8_t { ip, ethernet };
enum class Queues : std::uint8_t { one, many };

class NetworkNamespace {
 public:
  /// An empty one, with loopback up.
  static NetworkNamespace create();
  /// Likewise, but it belongs to a new user namespace of which our user is the owner. So we may use
  /// TCP_REPAIR and set addresses in it even after we have given up every capability.
  static NetworkNamespace create_owned();
  /// The one that the calling thread is in.
  static NetworkNamespace current();
  /// The one that a file such as /proc/PID/ns/net stands for, unless that is gone.
  static std::optional<NetworkNamespace> open(const std::string& file);

  [[nodiscard]] int fd() const { return fd_.get(); }

  /// Runs `work` with the calling thread inside. Sockets and children that it makes stay there.
  void visit(const std::function<void()>& work) const;
  /// A non-blocking socket.
  [[nodiscard]] UniqueFd open_socket(int type, int family = AF_INET) const;

  /// Returns the far end of a new device, non-blocking. The device goes when that is closed. With many
  /// queues, each call for the same name adds one.
  [[nodiscard]] UniqueFd add_device(const std::string& name, Framing framing,
                                    Queues queues = Queues::one) const;
  /// Runs lines of `ip -batch`.
  void configure(const std::vector<std::string>& lines) const;
  /// `key` is a path below /proc/sys/net, whose settings belong to one namespace.
  void set(const std::string& key, const std::string& value) const;

 private:
  explicit NetworkNamespace(UniqueFd fd) : fd_(std::move(fd)) {}

  void prepare() const;

  UniqueFd fd_;
};

/// The `ip` lines that give a device its address (as ADDRESS/LENGTH) and bring it up.
std::vector<std::string> bring_up(const std::string& device, const std::string& address);

}  // namespace seawall
