// What a peer that has finished its handshake could send, and what somebody on the path could do to that.
// Only what was sent as data may come out as data, and nothing from a changed record on. An honest peer loses
// nothing, and any peer can read all that it is answered.
#include <fuzzer/FuzzedDataProvider.h>

#include <cstdlib>

#include "proxy/tls/records.hpp"

namespace seawall::proxy {
namespace {

using Content = Records::Content;

void require(bool condition) {
  if (!condition) std::abort();
}

Records end_of(Records::Terms terms, bool is_server) {
  terms.is_server = is_server;
  return {terms, {.client = {1}, .server = {2}}};
}

class Conversation {
 public:
  Conversation(FuzzedDataProvider& input, const Records::Terms& terms)
      : input_(input), peer_(end_of(terms, !terms.is_server)), ours_(end_of(terms, terms.is_server)) {}

  void run() {
    while (input_.remaining_bytes() > 0) {
      (this->*input_.PickValueInArray({&Conversation::send, &Conversation::send_padded,
                                       &Conversation::send_control, &Conversation::send_junk,
                                       &Conversation::tamper, &Conversation::answer}))();
      deliver(wire_.size() - input_.ConsumeIntegralInRange<size_t>(0, wire_.size()));
    }
    deliver(wire_.size());
    require(!is_honest_ || (data_ == sent_ && ours_.reading() == Records::Reading::open));
    ours_.close(out_);
    require(read_answers().empty());
  }

 private:
  /// Mostly small, or else near a record's limit.
  size_t any_size() {
    return input_.ConsumeIntegralInRange<size_t>(1, 300) +
           (input_.ConsumeIntegral<std::uint8_t>() == 1 ? Records::kMaxFragment - 20 : 0);
  }
  std::string any_data() {
    const size_t size = any_size();
    return std::string(size, input_.ConsumeIntegral<char>());
  }
  void note_sent(std::string_view data) {
    if (!was_tampered_with_) sent_ += data;
  }

  void send() {
    if (const std::string data = any_data(); peer_.send(data, wire_)) note_sent(data);
  }

  /// As one record, which may be too long.
  void send_padded() {
    std::string text = any_data();
    note_sent(text);
    const bool can_pad = peer_.terms().is_tls13;
    if (can_pad) text.append(1, static_cast<char>(Content::data)).append(any_size(), '\0');
    is_honest_ &= text.size() <= Records::kMaxFragment;
    peer_.seal(can_pad ? Content{} : Content::data, text, wire_);
  }

  void send_control() {
    const auto other = static_cast<Content>(input_.ConsumeIntegralInRange(24, 255));
    const Content type = input_.PickValueInArray({Content::handshake, Content::alert, other});
    const std::string content = input_.ConsumeRandomLengthString(100);
    for (int times = input_.ConsumeBool() ? 40 : 1; times > 0; --times) peer_.seal(type, content, wire_);
    is_honest_ = false;
  }

  void send_junk() {
    const std::string junk = input_.ConsumeRandomLengthString(255);
    if (input_.ConsumeBool()) wire_ += {23, 3, 3, 0, static_cast<char>(junk.size())};  // a record's header
    wire_ += junk;
    is_honest_ = false;
  }

  /// Repeats, drops or changes a record.
  void tamper() {
    std::string record;
    peer_.seal(Content::data, "pay", record);
    const auto change = input_.ConsumeIntegral<char>();
    if (change != 0) {
      record[input_.ConsumeIntegralInRange<size_t>(0, record.size() - 1)] ^= change;
      wire_ += record;
    } else if (input_.ConsumeBool()) {
      note_sent("pay");
      wire_ += record + record;
    }
    was_tampered_with_ = true;
    is_honest_ = false;
  }

  void answer() {
    if (const std::string data = any_data(); ours_.send(data, out_)) require(read_answers() == data);
  }

  std::string read_answers() {
    std::string data;
    std::string_view unread = out_;
    peer_.receive(unread, data, wire_);
    require(unread.empty());
    out_.clear();
    return data;
  }

  void deliver(size_t count) {
    std::string_view unread = std::string_view(wire_).substr(0, count);
    ours_.receive(unread, data_, out_);
    wire_.erase(0, count - unread.size());
    require(sent_.starts_with(data_));
    require(out_.size() <= 100);  // what a peer that reads nothing can pile up
  }

  FuzzedDataProvider& input_;
  Records peer_;
  Records ours_;
  std::string wire_;  // on its way to us
  std::string out_;   // and to the peer
  std::string sent_;  // all the data that we may accept
  std::string data_;
  bool is_honest_ = true;
  bool was_tampered_with_ = false;
};

}  // namespace
}  // namespace seawall::proxy

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* bytes, size_t size) {
  using namespace seawall::proxy;
  FuzzedDataProvider input(bytes, size);
  Conversation(input, {.suite = static_cast<CipherSuite::Id>(input.ConsumeIntegralInRange(0, 2)),
                       .is_tls13 = input.ConsumeBool(),
                       .is_server = input.ConsumeBool(),
                       .bytes_per_key = input.ConsumeBool() ? 500 : Records::kBytesPerKey})
      .run();
  return 0;
}
