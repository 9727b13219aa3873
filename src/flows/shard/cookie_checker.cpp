// The file has a part for each of the two keys: a word that names the key, a word for each spent cookie, and
// then zeros.
#include "flows/shard/cookie_checker.hpp"

#include <fcntl.h>

#include "base/error.hpp"

namespace seawall::flows {
namespace {

constexpr off_t kPartBytes = off_t{1} << 40;

/// Never zero.
std::uint64_t digest(const filter::CookieKey& key, const packet::Flow& flow, std::uint32_t client_isn) {
  const std::uint64_t ports = std::uint64_t{flow.client_port} << 16 | flow.service_port;
  std::uint64_t hash = 0;
  filter::siphash15(~key.low, key.high, ports, std::uint64_t{client_isn}, hash, flow.client.high,
                    flow.client.low, flow.service.high, flow.service.low);
  return hash | 1;
}

}  // namespace

void CookieChecker::set_keys(const filter::CookieKeys& keys) {
  const filter::CookieKeys before = std::exchange(keys_, keys);
  for (const size_t index : {0, 1}) {
    if (keys.keys[index] != before.keys[index]) load(index);
  }
}

void CookieChecker::load(size_t key_index) {
  const off_t start = static_cast<off_t>(key_index) * kPartBytes;
  const std::uint64_t name = digest(keys_.keys[key_index], {}, 0);
  spent_[key_index] = {};
  off_t& end = ends_[key_index] = start;
  std::array<std::uint64_t, 4096> words{};
  do {
    words.fill(0);
    check_errno(::pread(file_.get(), words.data(), sizeof words, end), "read the spent cookies");
    if (end == start && words[0] != name) break;
    for (const auto* word = words.begin(); word != words.end() && *word != 0; ++word, end += sizeof *word) {
      if (end != start) spent_[key_index].insert(*word);
    }
  } while (words.back() != 0);
  if (end != start) return;
  check_errno(::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start, kPartBytes),
              "forget the spent cookies");
  check_errno(append(key_index, name) ? 0 : -1, "write the spent cookies");
}

bool CookieChecker::append(size_t key_index, std::uint64_t word) {
  if (::pwrite(file_.get(), &word, sizeof word, ends_[key_index]) != sizeof word) return false;
  ends_[key_index] += sizeof word;
  return true;
}

std::uint64_t CookieChecker::fingerprint(const Handshake& handshake) const {
  return digest(keys_.keys[handshake.cookie.key_index()], handshake.flow, handshake.client_isn) ^
         std::uint64_t{handshake.cookie.value()} << 1;
}

bool CookieChecker::signed_here(const Handshake& handshake) const {
  return handshake.cookie.holds(keys_, handshake.flow, handshake.client_isn);
}

bool CookieChecker::is_spent(const Handshake& handshake) const {
  return spent_[handshake.cookie.key_index()].contains(fingerprint(handshake));
}

bool CookieChecker::spend(const Handshake& handshake) {
  const size_t key_index = handshake.cookie.key_index();
  const std::uint64_t word = fingerprint(handshake);
  return !spent_[key_index].insert(word).second || append(key_index, word);
}

}  // namespace seawall::flows
