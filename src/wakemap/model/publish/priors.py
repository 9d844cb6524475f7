"""What the codec expects at the start of a difference. Part of the format.

`benchmarks/steps.py --fit` writes the table: a byte for each decision, the log odds that it is
false.
"""

import base64
import zlib

import numpy as np
from numpy.typing import NDArray

from wakemap.kernels import codec

TABLE = (
    b"c-qBUS99CQvVOI_r*^%vWJ{tL!GJh9A&^v-EXi8$t{m2@|NlEqgCsBwo$}kQx~S4aa{{Kr_jUI`_m8KSXXV-IhHalWZ-"
    b"&D+!|ZS;vgc-C`y9o;z?1&^>#yvwmcQI;ZK|>zKYi1AMqj^cy>Ox(Usb1_{mu%r=15*rr7~HXM&^mijXrC~$%5!IU)e^"
    b"cK}gN=Y}HN}P9tj1A6ofjJWu5Mb1P4$vy}Vkg#8~sZ$2Cz9v%0`^ZsBmjgzn6vif0-1?0wl^|J@_`cJ?7F=tZw<+J2Jh"
    b"uLJ7=-aLQ^zV!Pr>psVx=5MXnrQWM{Ob#O38q?l@tyZg^rfC&Y2mHS*dB7;*Ufk?92$T8@aFBizJCd<=cdHtZ{HmRXq^"
    b"0VFrLL`Jp;psG5_{Cj+2CB>E_9(p+`r95sc8>&SqiCKgS77NE4F6oGj(E*B=G*5WF7G7h#sx>*IO^{@@|yIC((ouF?<b"
    b"Ur2uXCvaoNCcWl|Ppl5NNjrhlmAgU<PKJ~D6O!F?*Pfhof5=ky+!>BD`US~J7{-}Dp-TsoMa<eCT-+bkdVk!>dLBoM**"
    b"r~lXUgZj{$LzLVX_SfJ3D+25jL7H$fsJaf`fy8Z_t}gV{%{PZ!{hE`y+_Gd7Rxbc0WA)a55Ob4<-|M%N4sG{_^|#-uuI"
    b"Y{SUoy#2=qV|JmO=K0Mw#I6CYHk^V9QXzw4N9DVozcAwEdOp?q-CsJvbZ}4({a<IRDG)vNQ10w#w2FY+S8u4uqjN~|&O"
    b"vCwX!8UH-amX`0H@VEWc+aL`LYUS&2=f=_WiRDxi@n2E7x`t!9X7Z51q#pvV#r;#5y_WxLkSP}7x!B^8o&YK*>v%J_x>"
    b"&)@xRv{+2+nUC5w#g5UjbfLU}~pETn|Dib8JrD32)RGHGW#=}c=T+xb_L<+<Nqs8_FEU0k>F`uX{}63@?%r{QX~G8G({"
    b"<T#**5s|uB=gp3q(=6j^RW$p@YVQ&0lRC4!L+jJRR7j?Y5Vk5j1H~ydn2-t23Wa`{3hBzywQ`V<LSTN9#92gW!&sG7Ui"
    b"k5ZIy`?6ily=9VWXI?N@xB2IH}Mu>xb!?MdvvVf^n+6Mc?i3zn`T30B_#@`WrF2m0$1e{WjzN{I6cWe%(v`IJo0gpe&M"
    b"KzZxd4Gd@UENA5*_{v?<L3+e;%;J05#qr_|QYVY@>qtGi*nDaFXUnXR=K0|UGi{+g+ADhn-zP$B}JBIuwRuAn92K_qWo"
    b"wcAj>J5T<EFK!0ANPVOBoG{f|G!TT3~F<=Q{ZN8B~%oCxR$MV53R@Qh-X4?jHoT8G>u~-w^4Lql@WfvJgwKGc!Y6nd;p"
    b"p=Z6qN?@SRIQ7MxPic<9n8Mgav4{9zmrM?^E>9Oe_s{Cs64%~-P?y|!Aw2^-nnTw-st+jVX=*FWdKet$3+kEgR_%TuMD"
    b"hheH)1q8@3_2Fm6aTv#Glv29cR7~S2f{dEN3F<|>h$A?>&qpOC7>>MvbS1mv7=E;%kTNN2)TKEjWyxvl&5~@!+x<!^7)"
    b"2YDDbR7d9QIp8-q^6dN{Gh%TY)CjpNC((u+K?<7|fzn?DC7A&ZCSj+XZwoT_k+fsz6T$lX*-fymB*#Lzy;DiI9A26h0m"
    b"dCy7rvw^2f6jw}!WzL-D6ZJctUN!r8*1^(2Ua-aV*Dm2X+6?vF|x{^2Xz+xhlL>5RhrWBG1VN!z0c0Y(HSX?9ZZ<3HO<"
    b"q1)Id|{u|)b<nne0#vVb*>DeSGIP_=E&mKaR8uzl(OB^IM7c4BzE#StVi{vJIl4J(EBc6KO|Q-r4<AP)J+NL0y+HB7MA"
    b"+_SX>uYP~j)slulCa*WVVokUoCcwa)Vvyin?1ee5vXW3H`Hh5jkN27}>XGRx@B$6`F0N60>U0^zapuQM=zG@8yLX}4z@"
    b"!urt|3U<BOfQyhyWX_e!m`3S}%a|hiVN0kdpb7DK&`Ngdk$A=|nt!IbMAHHPQs8vWv``%3jU*v+Xvb5N;^P6IBoMoP2Y"
    b"&t%Uxz1yU;#n9jrnX005cvR9LnWniE5^k@hl>BK<<3juVo2@B{rv^WFDute)=bHHtruF!G#=Ed=FY$$q)f(l`Db{oKji"
    b"JmY!LvM4jxt#zw<>A0N<cIn9v_=qZI~m{f)t#@C&iCma*N=NI;g>LDTIjuJkdSA|3AhMkv1i3t`=BeXNJIRV6xR2E92-"
    b"49n4h8L?YtGr{L>mtW+Ti-1U6#k5TT;&o6#8t60C|=edSFSVve(6v;VDw>?Gra!XxKqT}tILlLALky@E#S-j6ko&Pa5S"
    b"A~tWjb%jSSjB&!&k*bYyEh4#&Z~nFZ^|L+D*%y_F&QZMVIZ*t|>;TurhnR~>lpTz2p!rcC2{_sn+S0feMPw_NGsQ_Lcc"
    b"{e5OKT%EGQ)`TyAj<4Q_9zZ1K`PS>va6FX=AACFwE$Vn^uLc~ox!C3ydJO$!%5=U9AP%_(myb8OG#!U2C=PM`Q995Uoj"
    b"5l|$N!mhIf7eK7}Ft~!Wn@VSl4L>SVB~e4v;vaaQt4mX_Se)UBdr(VV{swNP!T9yL540IEOsM&vT3KC!qHt^|b($hud>"
    b"(<TN3|Z6ok9Hx)Wyd0Du!gO}W5{H?DG$1y-|ib7)i+*UbGN7ZINng9mo7?5{mf$0q1cZvgUb@dUa3wG}y8%yW-&+rB9&"
    b"e8EWsdfO1?0BwLm~KX?Lm4se9UdQ_0Hufga&wB_QLlH@pUh&tiA-{qbpTLZ@GibCQ1My2|6B+h58^^}=8Kh7m=0IxQ0!"
    b"8);7SNw9<nRNJAhphi_Ld>m38dnuHuBCdV+p>nZMp2o(zL9k=uLBa5$VXbYTSfK9smWKJ1U`gav7JV+MM(NocZW?afPa"
    b"LOS>=nJzl~5R2}(b~xSeN*352G&7Y&<3TC&4xX0Eb@<%qCC3I%NmZc&Iarep-p|+5FcH3jAb-BFPn_tb^!4l`l&adEdP"
    b"G6#sqlR(<V(%zOfH)She@rXm^CGU<kASAz$J&;x;#hu7m&I33;^7#pg~G>)&wb4+A?CA6DXk+a9Yz6!n>uCX~>#u8(3c"
    b"_)3#-l&>>n9C%b$D#g?%$OQdPq?e!ft=VvaZE>OYu5?{X$X0v(LMo2ymCSg*x1&{2V1R=R?w{&}ZzmLXIn(pqb`QG92c"
    b"u{w3tKI$J{_&i6f`4Ff1|=#g*p5e8?(3-snq)>T7R)sEPq>bg)><-ocLM$;jeeh4D0speu||eevyAx*^*CXgwTwX0cYO"
    b"v1V(t1-h~aS07a13xQ1nZFo&?bUnN}eSa>}k-2h;lYf&2RkItifvR7~wm&LQ^^E|uQJ6CVN@W#8KE|6PPctWeUN9E=vi"
    b"U(o)D6UuBB2)k1N`ZcXH)x-mjpt-Yj+SHh00k3CT?yf6g96BAH+SVWm^n056k`z)25L&EuKd2~(z9IGhNx(j4>F*m~-p"
    b"9|GNiRLVzCgX|3RGcc&|Vg(;LW(M^P6rC1nq-WLge0o$|4_Fz@x)H0X!6l-%4!?O&M~aS>`VG_=c@36}Ks`QaU%Bi`E{"
    b"-mX1iDL98vIMKQi#k*-qy!e+(oU-*LKDFuSaSF4}m>v$NEwbx%jdmUH4iIsJ4b?cYg{o@Z1VzO+OyxrUD2eHnt8});Pq"
    b"x;V<5ZWaQ9|8SYiS7`dv~qMrTm6ZF{=%yV{rZ^Y&>uIye20F70Nu9u%7I=Ons0<H7U+j~%1T71-&7><_lm#OJY}}>6aI"
    b"M_KOr<X{(}Oqukq36EjkAJx$^d+Q-GsWTs9N}@D#>yx#LR;@tYwZJZGt}I45M&Nc=$KQWiE#{Uy1QrAtkY;#U=UC>jG&"
    b"!2#K{O@UnN0#4)cp=55EUk|;iu1wsv2b3&2A6TC0JQez~_0Ru&F9<T3{OOPL2NiCOzYqZ2D%{XPAy`O6fSItRNgFzVu2"
    b"q^lR4<hPx0|waKU?4y@YLpjFH~^3qS69wAXQcImad^ca7zd;@9(@UrA3G-%e7qi^-vm^RpsZO5&MMk^%%v3x#i{0?>EM"
    b"gMBlSG@NbUzLQTeTiE1YI_WdE0OZKke&*Qo{jO^#uJ}Jlgf3?D3^HNJ3{$l($;6ow%@k%YT9Dg4pc8Na0{IF`-(Z4b!%"
    b"3gKDciqu1S+H{L=l?Kii6=anQAqTe`Kf*8z~9b)U?IUQu8_TGFi)0$BY756Xtq>KA+s2`nu}%g29lA#kbcjCo4+~@V=T"
    b"Vo__n5y!smPHY^8BL0QZ*E^8+!u(sGIWud)+wuwEd8Q^04njN5o8JX1J-J@aWqRC)VT`-~GFKluIcp#3f`@b^w`*2sU9"
    b"sXPyTzMvGUD-{2f34=@Yl1qEvu@CQzpF{ov<-I|SDLNkjwZ(MK&Xg`X7be!N4F*hZSGd0;z-KsKFEV|L$M2#=LRHzi_k"
    b"Zs<#;Lo<{rV(wNC7n(Cpj9=4|>O=MRwj0B!73%A1!DbVJXxusQqVu7P7$S5iTw86~d#_tGs)^;W}S5rLh+sJhC-54=+{"
    b"c`>Loc>3$KVg+=uClxL@9=YBPqL3iZqyYDaYHBY$n2{{=DQGxL^nI#n>6k4Y*Lt7O|Eo)Vnw!fzYg(Le{af|aQSDC`;?"
    b"1xdyCGtOaGVkyegW?SlQlw>Z)`=Hg;s1}ITCMSZl!*L1^Mn;^j@`}v(US#am$Jp*%lP>(hzY#k"
)


def chances() -> NDArray[np.uint16]:
    """In 32,768ths, by exact arithmetic. A step of the byte is a quarter of an octave."""
    steps = np.frombuffer(zlib.decompress(base64.b85decode(TABLE)), np.uint8).astype(np.int64)
    odds = 4 + (steps & 3) << (steps >> 2)
    return (32_768 * odds // (odds + (4 << 12))).astype(np.uint16).reshape(codec.PRIORS_SHAPE)
