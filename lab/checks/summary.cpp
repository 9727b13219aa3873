#include "lab/checks/summary.hpp"

#include "lab/history/compression.hpp"
#include "lab/history/packed.hpp"

namespace seawall::lab::checks {
namespace {

constexpr std::string_view kFormat = "seawall-lab summary 1\n";

template <class T>
void add(T& sum, const T& part) {
  if constexpr (history::Sequence<T>) {
    sum.resize(std::max(sum.size(), part.size()));
    for (size_t index = 0; index < part.size(); ++index) add(sum[index], part[index]);
  } else if constexpr (history::Optional<T>) {
    if (part) sum = sum.value_or(0) + *part;
  } else if constexpr (history::DescribedStruct<T>) {
    boost::mp11::mp_for_each<boost::describe::describe_members<T, boost::describe::mod_public>>(
        [&](auto member) { add(sum.*member.pointer, part.*member.pointer); });
  } else {
    sum += part;
  }
}

}  // namespace

void add_counts(Counts& sum, const Counts& part) {
  add(sum, part);
}

void write_summary(const Summary& summary, const Path& file) {
  std::string bytes;
  history::pack(bytes, summary);
  write_file(file, std::string(kFormat) + history::compress(bytes));
}

Summary read_summary(const Path& file) {
  const std::string content = read_file(file);
  if (!content.starts_with(kFormat))
    throw InputError("{} is not a summary in this lab's format", file.string());
  try {
    const std::string bytes = history::decompress(std::string_view(content).substr(kFormat.size()));
    history::Unpacker rest(bytes);
    auto summary = rest.take<Summary>();
    history::Unpacker::require(rest.is_done());
    return summary;
  } catch (const InputError& error) {
    throw InputError("{} is damaged, or from another build of the lab: {}", file.string(), error.what());
  }
}

}  // namespace seawall::lab::checks
