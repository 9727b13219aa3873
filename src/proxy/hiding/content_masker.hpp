// Masks the origins' addresses in a body that has no coding, or no longer has one, as its type demands. Only
// text in which nothing can depend on offsets may change its length. The messages of gRPC and Connect are
// searched one by one.
#pragma once

#include "proxy/hiding/archive_search.hpp"
#include "proxy/hiding/base64_frames.hpp"
#include "proxy/hiding/compressed_message.hpp"
#include "proxy/hiding/streamed_file.hpp"

namespace seawall::proxy {

/// Up to this size a download keeps its links working, and not its length. If it changes, it has no ranges.
constexpr std::uint64_t kSmallBodyBytes = 16384;

/// A 206 may as well be a page of a list, or a batch's partial success. Those are whole bodies.
bool is_byte_range(const Head& answer);
/// Whether the answer is a range that may lack its body's start.
bool begins_midway(const Head& answer);

/// Whether a client may join it to a range of the same body, unless that turns out to be small.
bool may_be_resumed(const Head& request, const Head& answer);

class ContentMasker {
 public:
  ContentMasker(const Hider& hider, const Viewer& viewer, const Head& head, bool is_small = false);

  /// As TextMasker::mask. False if the part cannot be searched, or an address cannot be taken out of it.
  bool mask(std::string& part, bool is_last);
  /// Whether it has more to do before it needs another part. Give it empty ones until then.
  [[nodiscard]] bool is_busy() const { return archives_.is_busy() || is_within_message(); }
  /// From now on, every byte keeps its place.
  void fix_length();

  [[nodiscard]] bool has_changed() const { return text_.has_changed(); }
  [[nodiscard]] bool has_fixed_length() const { return has_fixed_length_; }
  [[nodiscard]] size_t held_bytes() const {
    return held_.size() + messages_.size() + copy_.size() + masked_.size() + archives_.held_bytes() +
           (base64_frames_ ? base64_frames_->held_bytes() : 0);
  }
  /// What archives and a compressed message take while they are searched.
  [[nodiscard]] size_t unpacking_bytes() const {
    return archives_.decoder_bytes() + (compressed_ ? compressed_->memory_bytes() : 0) +
           (file_ ? file_->archives().decoder_bytes() : 0);
  }
  [[nodiscard]] size_t decoded_bytes() const {
    return archives_.decoded_bytes() + decoded_in_messages_ + (file_ ? file_->archives().decoded_bytes() : 0);
  }
  [[nodiscard]] const ArchiveSearch& archives() const { return archives_; }

 private:
  bool search(std::string& part, bool is_last);
  bool search_bytes(std::string& part, bool is_last);
  bool search_base64_frames(std::string& part, bool is_last);
  void leave_out_compressed(std::string_view part);
  bool search_messages(std::string& part, bool is_last);
  [[nodiscard]] bool is_within_message() const {
    return compressed_ || (file_ && file_->archives().is_busy());
  }
  /// Stops behind a message whose search takes further steps.
  bool mask_messages(std::string_view& input, std::string& out);
  bool mask_plain(std::string part, std::string& out);
  /// Takes a step in the search of a streamed file, to which a message may be added.
  bool follow_file(std::optional<std::string_view> message, std::string& out);
  bool begin_compressed();
  bool step_compressed(std::string& out);

  const Hider* hider_;
  const Viewer* viewer_;
  ArchiveSearch archives_;
  TextMasker text_;
  bool was_on_;
  bool has_default_type_ = false;  // until its first byte has been seen
  bool has_fixed_length_ = false;
  bool is_framed_ = false;
  bool is_in_base64_ = false;
  std::optional<Base64Frames> base64_frames_;  // once its first letters have shown a frame
  std::string message_coding_;
  std::string held_;          // a message's header until it is whole, or all of a compressed message
  std::uint64_t unread_ = 0;  // of the present message
  std::string header_ahead_;  // the same two before the search of archives, which holds bytes back
  std::uint64_t unread_ahead_ = 0;
  std::unique_ptr<CompressedMessage> compressed_;  // in held_
  std::string messages_;                           // the part that it ended in
  std::string_view unread_messages_;
  size_t decoded_in_messages_ = 0;
  std::unique_ptr<StreamedFile> file_;  // from the first message with a magic
  bool is_copied_ = false;
  std::string copy_;    // of the present message, for file_
  std::string masked_;  // the present message, while it waits for file_
  std::uint64_t file_bytes_ = 0;
};

}  // namespace seawall::proxy
