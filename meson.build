project('samebits', 'c', meson_version: '>=1.3', default_options: ['c_std=gnu11'])

python = import('python').find_installation(pure: false)

python.extension_module(
  '_native', 'src/native/module.c',
  limited_api: '3.11',
  install: true,
  subdir: 'samebits/arithmetic',
)

install_subdir('src/samebits', install_dir: python.get_install_dir())
