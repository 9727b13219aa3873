// One running BIRD, driven through its control socket. Every call blocks, so only the keeper uses this.
#pragma once

#include <string>
#include <string_view>

#include "announce/keeper.pb.h"
#include "base/process.hpp"
#include "base/time.hpp"
#include "base/unique_fd.hpp"

namespace seawall::announce {

/// Reads the BGP sessions out of BIRD's replies to `show protocols all` and `show interfaces`.
wire::Report parse_protocols(std::string_view reply, std::string_view interfaces);

/// Keeps its config and socket in the working directory. After any call has thrown, destroy it: that ends its
/// sessions, which withdraws whatever it was announcing.
class Bird {
 public:
  explicit Bird(const std::string& config);
  /// Lets BIRD tell its neighbours that it is going, if it can do so promptly.
  ~Bird();

  void configure(const std::string& config);
  wire::Report describe();

 private:
  void connect();
  std::string ask(std::string_view command);
  std::string read_reply();

  std::string config_;
  Process process_;
  UniqueFd control_;
  bool has_given_up_ = false;
  Instant next_retry_;
};

/// Whether all that this host has sent on BGP sessions has been acknowledged.
bool neighbours_have_all();

}  // namespace seawall::announce
