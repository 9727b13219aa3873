// One client's TCP connection, which is either on the fast path or a socket of the kernel.
#pragma once

#include <boost/intrusive/list_hook.hpp>

#include "base/unique_fd.hpp"
#include "flows/tcp/fast_path.hpp"

namespace seawall::flows {

class HybridTcp;

/// Destroying it closes the connection, unless its user has the socket and so closes that.
class TcpConnection {
 public:
  /// None of these may call back into the connection or its stack.
  class User {
   public:
    /// On the fast path there are bytes to read, or room to write, or the client has finished or reset it.
    virtual void on_news() = 0;
    /// From now on use this socket, after what is unread(). It is non-blocking, with TCP_NODELAY.
    virtual void on_socket(UniqueFd socket) = 0;
    /// The connection is back on the fast path. Close the socket at once, which sends nothing.
    virtual void on_socket_retired() = 0;

   protected:
    ~User() = default;
  };

  TcpConnection(HybridTcp& stack, const TcpState& state, Instant now);
  TcpConnection(const TcpConnection&) = delete;
  TcpConnection& operator=(const TcpConnection&) = delete;
  ~TcpConnection();

  /// Call it before control returns to the stack.
  void set_user(User& user) { user_ = &user; }

  [[nodiscard]] ByteView unread() const { return unread_; }
  void consume(size_t count);
  /// Outside any socket.
  [[nodiscard]] size_t held_bytes() const {
    return unread_.size() + (is_in_kernel() ? 0 : fast_.unacknowledged().size());
  }
  /// Resets it now, and drops what is unread. A user that has the socket resets that too.
  void abort();

  /// Until accept(), the client's segments are set aside, so neither a byte nor a FIN is acknowledged. Call
  /// it before the first of them, and write nothing meanwhile.
  void defer_accept() { is_deferred_ = true; }
  void accept(Instant now);

  // The rest is for while the user has no socket.

  /// Sends all of `bytes`, if that fits an initial window. Otherwise it hands over, or else sends what fits.
  /// Returns how many it took.
  size_t write(ByteView bytes, Instant now);
  /// Calls on_socket(): at once if the kernel has one to give, and otherwise when it has.
  void hand_over(Instant now);
  /// Sends a FIN, or hands over. Either way, shut down any socket that comes later.
  void finish(Instant now);
  /// Whether nothing follows what is unread().
  [[nodiscard]] bool client_has_finished() const { return fast_.client_has_finished(); }
  void acknowledge_now(Instant now);
  void reset_on_close(bool reset) { resets_on_close_ = reset; }
  [[nodiscard]] bool resets_on_close() const { return resets_on_close_; }
  [[nodiscard]] bool was_reset() const { return stack_ == nullptr; }
  [[nodiscard]] bool is_acknowledged() const { return fast_.unacknowledged().empty(); }
  /// As in the kernel, a FIN counts as one.
  [[nodiscard]] size_t unacknowledged_bytes() const {
    return fast_.unacknowledged().size() + (fast_.fin_is_unacknowledged() ? 1 : 0);
  }
  [[nodiscard]] Duration round_trip() const { return fast_.round_trip(); }

 private:
  friend HybridTcp;
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  [[nodiscard]] bool is_in_kernel() const { return socket_ >= 0; }

  HybridTcp* stack_;  // null once it has been reset, or its ports or its stack have gone
  User* user_ = nullptr;
  Hook hook_;
  Bytes unread_;
  Instant last_heard_;                   // by the kernel
  [[no_unique_address]] FastPath fast_;  // while the kernel has it, as it was at the hand-over
  bool is_deferred_ = false;
  bool wants_socket_ = false;
  bool awaits_room_ = false;
  bool owes_fin_ = false;  // it found neither room nor a socket
  bool resets_on_close_ = false;
  int socket_ = -1;  // the user owns it
};

}  // namespace seawall::flows
