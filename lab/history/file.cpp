#include "lab/history/file.hpp"

#include <algorithm>
#include <array>

#include "lab/history/compression.hpp"
#include "lab/history/packed.hpp"

namespace seawall::lab::history {
namespace {

constexpr std::string_view kFormat = "seawall-lab history 3\n";
constexpr std::string_view kFormerFormat = "seawall-lab history 2\n";
constexpr auto kFieldsAddedSince =
    std::to_array<std::string_view>({"site_size", "flood_upstream", "end_byte", "http2"});
static_assert(std::variant_size_v<Record> <= std::numeric_limits<Kinds>::digits);

/// The seal has no bytes, and counts the records of the whole file, modulo 2^32.
struct BatchHead {
  std::uint32_t bytes = 0;
  Kinds kinds = 0;
  std::uint32_t records = 0;
};

void write_head(std::ofstream& file, const BatchHead& head) {
  file.write(reinterpret_cast<const char*>(&head), sizeof head);
}

class BatchReader {
 public:
  explicit BatchReader(const Path& path)
      : file_(path, std::ios::binary), size_(std::filesystem::file_size(path)) {
    std::string format(std::min<size_t>(kFormat.size(), size_), 0);
    file_.read(format.data(), std::ssize(format));
    if (format == kFormerFormat) {
      absent_fields = kFieldsAddedSince;
    } else if (!kFormat.starts_with(format)) {
      throw InputError("{} is not a history in this lab's format", path.string());
    }
  }

  /// Nothing at the seal, or where the file was cut.
  std::optional<BatchHead> next() {
    BatchHead head;
    if (!file_.seekg(whole_bytes).read(reinterpret_cast<char*>(&head), sizeof head)) return std::nullopt;
    if (head.bytes == 0) sealed = head.records;
    if (head.bytes == 0 || whole_bytes + sizeof head + head.bytes > size_) return std::nullopt;
    whole_bytes += sizeof head + head.bytes;
    records += head.records;
    return head;
  }

  std::string read(const BatchHead& head) {
    std::string frame(head.bytes, 0);
    file_.read(frame.data(), head.bytes);
    return decompress(frame);
  }

  std::span<const std::string_view> absent_fields;
  std::uint64_t whole_bytes = kFormat.size();
  std::uint32_t records = 0;
  std::optional<std::uint32_t> sealed;

 private:
  std::ifstream file_;
  std::uint64_t size_;
};

Record take_record(Unpacker& bytes) {
  const auto kind = bytes.take<size_t>();
  Unpacker::require(kind < std::variant_size_v<Record>);
  return boost::mp11::mp_with_index<std::variant_size_v<Record>>(
      kind, [&](auto index) -> Record { return bytes.take<std::variant_alternative_t<index, Record>>(); });
}

/// Two actions have since been put before these.
void renumber_action(Record& record) {
  Fault* fault = std::get_if<Fault>(&record);
  if (fault != nullptr && fault->action > Action::remove)
    fault->action = fault->action == Action::slow_disk ? Action::crash : Action::exit;
}

}  // namespace

void Batch::add(const Record& record) {
  pack(bytes, record.index());
  std::visit([this](const auto& value) { pack(bytes, value); }, record);
  kinds |= Kinds{1} << record.index();
  ++records;
}

void Batch::clear() {
  bytes.clear();
  kinds = records = 0;
}

FileWriter::FileWriter(const Path& path, bool resume) {
  std::filesystem::create_directories(path.parent_path());
  resume = resume && std::filesystem::exists(path) && std::filesystem::file_size(path) >= kFormat.size();
  if (resume) {
    BatchReader left(path);
    while (left.next()) records_ = left.records;
    std::filesystem::resize_file(path, left.whole_bytes);
  }
  file_.open(path, std::ios::binary | (resume ? std::ios::app : std::ios::out));
  if (!resume) file_ << kFormat << std::flush;
  if (!file_) throw Error("cannot write {}", path.string());
}

void FileWriter::write(const Batch& batch) {
  if (batch.records == 0) return;
  const std::string frame = compress(batch.bytes);
  write_head(file_, {static_cast<std::uint32_t>(frame.size()), batch.kinds, batch.records});
  file_ << frame << std::flush;
  records_ += batch.records;
}

void FileWriter::seal() {
  write_head(file_, {.records = records_});
  file_.close();
}

std::optional<std::string> read_records(const Path& path, const Visit& visit, Kinds wanted) {
  BatchReader file(path);
  while (const std::optional<BatchHead> head = file.next()) {
    if ((head->kinds & wanted) == 0) continue;
    std::vector<Record> records;
    try {
      const std::string bytes = file.read(*head);
      for (Unpacker rest(bytes, file.absent_fields); !rest.is_done();) records.push_back(take_record(rest));
      if (!file.absent_fields.empty()) std::ranges::for_each(records, renumber_action);
    } catch (const InputError& error) {
      return fmt::format("{} is damaged before byte {}: {}", path.string(), file.whole_bytes, error.what());
    }
    for (Record& record : records) {
      if ((wanted >> record.index() & 1) != 0) visit(record);
    }
  }
  if (!file.sealed)
    return fmt::format("{} was cut short: its process ended before the run did", path.string());
  if (file.sealed == file.records) return std::nullopt;
  return fmt::format("{} holds {} records but was sealed with {}", path.string(), file.records, *file.sealed);
}

std::vector<Path> record_files(const Path& folder) {
  std::vector<Path> paths;
  std::error_code unreadable;
  for (const auto& entry : std::filesystem::directory_iterator(folder, unreadable)) {
    if (entry.path().extension() == kFileExtension) paths.push_back(entry.path());
  }
  std::ranges::sort(paths);
  return paths;
}

}  // namespace seawall::lab::history
