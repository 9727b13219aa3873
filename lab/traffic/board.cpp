#include "lab/traffic/board.hpp"

#include <boost/interprocess/file_mapping.hpp>

namespace seawall::lab::traffic {

SharedBoard::SharedBoard(const Path& file) {
  namespace shared = boost::interprocess;
  if (!std::filesystem::exists(file)) write_file(file, std::string(sizeof(Board), '\0'));
  region_ = shared::mapped_region(shared::file_mapping(file.c_str(), shared::read_write), shared::read_write);
}

}  // namespace seawall::lab::traffic
